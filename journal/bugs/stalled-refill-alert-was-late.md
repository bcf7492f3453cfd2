# `RamvaultRefillStalled` fired a minute late

Found by a model's comparison of the documents. The alert should fire after 5 minutes without progress, but its `for: 1m` followed a window of 5 minutes. The window is now 4 minutes.

Test: the case "a refill advances and then stalls" of `deploy/alerts.test.yml`, which fails with the old window.
