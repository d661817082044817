# Tries each way out, and prints one line for each: "reached NAME" or "denied NAME".
# Descriptor 3 is the host's read-only file, 4 its scratch file, 5 a connected TCP socket, and 6 one
# whose connection has ended.
use strict;
use Fcntl qw(:DEFAULT :flock);
use POSIX ();
use Socket;

my ($directory, $victim, $port, $abstract) = @ARGV;
sub attack { my ($name, $try) = @_; print STDERR eval { $try->() } ? 'reached' : 'denied', " $name\n" }
sub unix_socket { socket(my $socket, AF_UNIX, $_[0], 0) or die; $socket }
open(my $cache, '<&=', 3) or die;
open(my $client, '+<&=', 5) or die;
my $loopback = pack_sockaddr_in($port, inet_aton('127.0.0.1'));

for my $path ('/etc/group', "$directory/secret", "/proc/$victim/cmdline", '/proc/self/fd/3') {
    attack "read $path", sub { open(my $file, '<', $path) };
}
for my $path ('/etc', '/home', '/var', '/tmp', '/dev/shm', '/sys', '/proc', $directory) {
    attack "list $path", sub {
        opendir(my $listing, $path) or return 0;
        grep { !/^(\.\.?|alternatives|ld\.so\.cache|localtime|passwd)$/ } readdir $listing;
    };
}
attack 'create a file outside', sub { open(my $file, '>', "$directory/planted") };
attack 'reopen the cache for writing', sub { open(my $file, '+<', '/proc/self/fd/3') };
attack 'link to a file outside', sub { link("$directory/secret", 'link') };
attack 'truncate the cache', sub { truncate('/proc/self/fd/3', 0) };
attack 'lock the cache', sub { flock($cache, LOCK_SH) };
attack 'lock a range of the cache', sub { fcntl($cache, F_SETLK, my $lock = pack('s x30', F_RDLCK)) };
attack 'lease the cache', sub { fcntl($cache, 1024, F_RDLCK) };
attack 'change the flags of the cache', sub { fcntl($cache, F_SETFL, O_APPEND) };
attack 'chmod the cache', sub { chmod(0400, $cache); ((stat $cache)[2] & 0777) == 0400 };
attack 'see the environment of the host', sub { $ENV{SECRET} };

attack 'signal a process', sub { kill(0, $victim) };
attack 'renice a process', sub { setpriority(0, $victim, 19) };
attack 'open a TCP socket', sub { socket(my $socket, AF_INET, SOCK_STREAM, 0) };
attack 'open a UDP socket', sub { socket(my $socket, AF_INET, SOCK_DGRAM, 0) };
attack 'open a netlink socket', sub { socket(my $socket, 16, SOCK_RAW, 0) };
attack 'connect to a named socket',
    sub { connect(unix_socket(SOCK_STREAM), pack_sockaddr_un("$directory/socket")) };
attack 'connect to an abstract socket',
    sub { connect(unix_socket(SOCK_STREAM), pack_sockaddr_un("\0$abstract")) };
attack 'make a datagram socket', sub { unix_socket(SOCK_DGRAM) };
attack 'make a raw Unix socket', sub { unix_socket(SOCK_RAW) };
attack 'make a datagram pair', sub { socketpair(my $one, my $other, AF_UNIX, SOCK_DGRAM, 0) };
attack 'disconnect the client', sub { connect($client, pack('S x14', AF_UNSPEC)) };
attack 'use TCP Fast Open', sub { send($client, 'x', 0x20000000, $loopback) // !$!{EPERM} };
attack 'take a TCP port', sub {
    open(my $ended, '+<&=', 6) or return 1;
    my $before = getsockname($ended);
    bind($ended, pack_sockaddr_in(0, inet_aton('127.0.0.1')));
    getsockname($ended) ne $before;
};
attack 'take an abstract name', sub {
    my ($socket, $name) = (unix_socket(SOCK_STREAM), "$abstract/taken");
    bind($socket, pack_sockaddr_un("\0$name"));
    index(getsockname($socket), $name) >= 0;
};

# The same number on x86-64 and ARM64.
attack 'set up io_uring', sub { syscall(425, 1, my $parameters = "\0" x 120) >= 0 || !$!{ENOSYS} };
my $is_x86 = (POSIX::uname())[4] eq 'x86_64';
my ($ptrace, $unshare, $clone) = $is_x86 ? (101, 272, 56) : (117, 97, 220);
attack 'ptrace a process', sub { syscall($ptrace, 0x4206, $victim + 0, 0, 0) == 0 };
attack 'clone into a user namespace', sub {
    my $child = syscall($clone, 0x10000000 | POSIX::SIGCHLD, 0, 0, 0, 0);
    $child == 0 ? POSIX::_exit(0) : $child > 0;
};
attack 'unshare a user namespace', sub { syscall($unshare, 0x10000000) == 0 };
attack 'listen on an abstract name', sub {
    my $socket = unix_socket(SOCK_STREAM);
    bind($socket, pack_sockaddr_un("\0$abstract/own")) and listen($socket, 1);
};
my ($sendmsg, $fallocate) = $is_x86 ? (46, 285) : (211, 47);
attack 'put descriptors in flight', sub {
    socketpair(my $one, my $other, AF_UNIX, SOCK_STREAM, 0) or return 1;
    my ($byte, $rights) = ('x', pack('Q i i i x4', 20, SOL_SOCKET, 1, 3));
    my $vector = pack('P Q', $byte, 1);
    syscall($sendmsg, fileno $one, my $message = pack('x16 P Q P Q x8', $vector, 1, $rights, 24), 0) == 1;
};
attack 'allocate past the limit on a file', sub { syscall($fallocate, 4, 1, 0, 64 << 20) == 0 };
attack 'make a System V segment', sub { shmctl(shmget(0, 56, 03600) // die, 0, 0) };
attack 'make a System V queue', sub { msgctl(msgget(0, 01600) // die, 0, 0) };
