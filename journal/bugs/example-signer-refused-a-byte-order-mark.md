# The example signer refused a byte order mark

Found by saving the files that people edit in the forms of other editors: `hosts.toml`, a list of sectors, a key file, `addresses.json` and a file of requests.
The example signer failed on an `addresses.json` with a byte order mark, and answered `refused` to the first request of such a file. It now skips the mark. The test is `a_byte_order_mark_causes_no_refusal`.

No other form was misread. A blank request line is still `refused`, because each line gets one answer.
