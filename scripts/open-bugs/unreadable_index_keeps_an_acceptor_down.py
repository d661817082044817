"""One bad block in an acceptor's index ends every start of it, so the disk is never given up and the branch stays on
two copies.

Steps: acceptor-1 has a Btrfs volume. While it is stopped, one bit of the index's first block flips on the device.
Btrfs then answers reads of that block with EIO, as any file system does for a bad sector. It is started five times.
Then acceptor-2 stops.
Expected: as on ext4, acceptor-1 gives up its disk and gets the WAL again, so commits go on without acceptor-2.
Got: each start ends with "the index: Input/output error". With acceptor-2 stopped, nothing commits.
Cause: `classify` in store/index.rs passes a failed read to `space_error`, which makes it an internal error that
stops the node. The journal's reads (`read_whole`, `visit`) call the same error damage.
Fix to try: in `Backend::read`, turn EIO into InvalidData.
Control: the volume is ext4, which returns the flipped bit.
"""

from lib.acceptor_disks import *

NAME = "acceptor-1"
c = cluster_on("ext4" if CONTROL else "btrfs", 320, [NAME])
url = c.tenant("t")
sql(url, "create table t as select 1 n")
c.cli("node", "stop", NAME)
first_block = open(f"{c.dir}/{NAME}/journal/index", "rb").read(4096)
unmount(c, NAME)
with open(image_of(c, NAME), "r+b") as device:
    place = device.read().find(first_block)
    place >= 0 or unreached("the block is not on the device")
    device.seek(place)
    device.write(bytes([first_block[0] ^ 1]))
mount(c, NAME)

for _ in range(5):
    if c.run("node", "start", NAME)[0] == 0:
        break
    time.sleep(1)
say(NAME, "is", states(c)[NAME], complaints(c, NAME, 2))
time.sleep(10)
c.kill("acceptor-2")
has_committed = until(lambda: sql(url, "insert into t values (2) returning n", timeout=15), 25)
verdict(not has_committed, "the damaged disk was never replaced, so one more stop ended commits")
