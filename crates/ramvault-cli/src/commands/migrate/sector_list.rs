//! The lists of sectors that stopped a migration. An operator may have approved one, so none is ever replaced.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ramvault_host::ClusterDirectory;

/// Refuses the list of an earlier attempt if a later one did not need all of its sectors.
pub fn load_discard_list(path: &Path, target_directory: &ClusterDirectory) -> Result<BTreeSet<u64>> {
    let (sectors, mut numbers) = (load_sector_list(path)?, target_directory.list_sector_list_numbers()?);
    let is_input = |number| {
        target_directory.get_sector_list_path(number).canonicalize().ok() == path.canonicalize().ok()
    };
    if let Some(newest_path) = numbers.pop_last().map(|number| target_directory.get_sector_list_path(number))
        && numbers.into_iter().any(is_input)
    {
        ensure!(
            sectors.is_subset(&load_sector_list(&newest_path)?),
            "{} is outdated: the list of a later attempt, {}, lacks some of its sectors. Check and pass that list, \
             or copy this one to another name",
            path.display(),
            newest_path.display()
        );
    }
    Ok(sectors)
}

pub fn load_sector_list(path: &Path) -> Result<BTreeSet<u64>> {
    let load_sectors = || -> Result<_> {
        let mut sectors = BTreeSet::new();
        for (line_number, line) in (1..).zip(BufReader::new(std::fs::File::open(path)?).lines()) {
            let line = line?;
            let text = line.trim_start_matches('\u{feff}').trim();
            if !text.is_empty() {
                sectors.insert(
                    text.parse().with_context(|| format!("line {line_number} is not a sector index"))?,
                );
            }
        }
        Ok(sectors)
    };
    load_sectors().with_context(|| format!("cannot read {}", path.display()))
}

/// Returns the path of a new file, or of the newest one if it has these `sectors`.
pub fn save_sector_list(target_directory: &ClusterDirectory, sectors: &BTreeSet<u64>) -> Result<PathBuf> {
    let newest_number = target_directory.list_sector_list_numbers()?.pop_last().unwrap_or(0);
    let [newest_path, path] =
        [0, 1].map(|offset| target_directory.get_sector_list_path(newest_number + offset));
    if load_sector_list(&newest_path).is_ok_and(|newest| newest == *sectors) {
        return Ok(newest_path);
    }
    let write_file = || -> std::io::Result<()> {
        let mut file = BufWriter::new(tempfile::NamedTempFile::new_in(target_directory.path())?);
        sectors.iter().try_for_each(|sector| writeln!(file, "{sector}"))?;
        // A truncated last line would name another sector.
        let file = file.into_inner()?;
        file.as_file().sync_all()?;
        Ok(file.into_temp_path().persist_noclobber(&path)?)
    };
    write_file().with_context(|| format!("cannot list them in {}", path.display()))?;
    Ok(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_refused_once_a_later_attempt_needs_fewer_sectors() {
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(root.path());
        let save_list =
            |sectors: &[u64]| save_sector_list(&directory, &sectors.iter().copied().collect()).unwrap();
        let load_list = |path| load_discard_list(path, &directory);
        let (first_path, second_path) = (save_list(&[1, 2]), save_list(&[1, 2, 3]));
        assert_eq!(save_list(&[1, 2, 3]), second_path);
        assert_eq!(load_list(&first_path).unwrap(), [1, 2].into());
        let third_path = save_list(&[2]);
        assert!(load_list(&first_path).unwrap_err().to_string().contains("is outdated"));
        std::fs::write(&third_path, "\u{feff}2\r\n\r\n").unwrap();
        assert_eq!(load_list(&third_path).unwrap(), [2].into());
    }
}
