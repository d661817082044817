//! What the processes of a local cluster consume, read from `/proc`.

use std::time::Duration;

/// Linux reports processor time in hundredths of a second on every architecture.
const TICK: Duration = Duration::from_millis(10);

/// The processor time that the whole machine has used so far, less this process's own.
///
/// Summing over the nodes and their descendants would miss most of a run: when a PID namespace is
/// killed, the kernel reaps its processes and adds their time to no parent's.
pub fn others_processor_time() -> Option<Duration> {
    // Columns in proc_stat(5): user, nice, system, irq and softirq.
    const BUSY: [usize; 5] = [1, 2, 3, 6, 7];
    // In proc_pid_stat(5), counted from the field after the command's name: utime and stime.
    const OWN: [usize; 2] = [11, 12];
    let sum = |line: &str, columns: &[usize]| -> Option<u64> {
        columns.iter().map(|&at| line.split_whitespace().nth(at)?.parse::<u64>().ok()).sum()
    };
    let own = std::fs::read_to_string("/proc/self/stat").ok()?;
    let machine = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks = sum(&machine, &BUSY)?.saturating_sub(sum(own.rsplit_once(')')?.1, &OWN)?);
    Some(TICK.mul_f64(ticks as f64))
}

/// The most memory that the process has held at once, in bytes.
pub fn peak_memory(process: u32) -> Option<u64> {
    Some(field(process, "status", "VmHWM:")? * 1024)
}

/// The bytes of memory that it holds now, apart from mapped files.
pub fn memory(process: u32) -> Option<u64> {
    Some(field(process, "status", "RssAnon:")? * 1024)
}

/// The bytes that it has had read from disks or written to them.
pub fn input_output(process: u32) -> Option<u64> {
    Some(field(process, "io", "read_bytes:")? + field(process, "io", "write_bytes:")?)
}

fn field(process: u32, file: &str, label: &str) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{process}/{file}")).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(label))?;
    line.split_whitespace().next()?.parse().ok()
}
