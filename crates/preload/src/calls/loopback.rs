//! A sandbox has no network. Whatever libpq connects to from inside it, for `dblink` or
//! `postgres_fdw`, it gets a socket to the host, which lets it in only to this same compute.

use std::ffi::{CStr, c_char, c_int};
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::{addrinfo, sockaddr, sockaddr_un, socklen_t};
use rustix::fs::{fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

const SOCKET_PREFIX: &str = "/.s.PGSQL.";
/// The host starts every Postgres with this port.
const OWN_PORT: &str = "5432";
const LOCAL_HOSTS: [&[u8]; 3] = [b"localhost", b"127.0.0.1", b"::1"];

/// As glibc allocates them, so that its `freeaddrinfo` frees both.
#[repr(C)]
struct Answer {
    info: addrinfo,
    address: sockaddr_un,
}

interpose! { compute;
    /// Given a Unix socket's address, libpq also leaves out TLS and the options of TCP.
    fn [getaddrinfo](
        host: *const c_char,
        port: *const c_char,
        hints: *const addrinfo,
        found: *mut *mut addrinfo,
    ) -> c_int {
        if host.is_null() || port.is_null() {
            return None;
        }
        let is_local = LOCAL_HOSTS.contains(&CStr::from_ptr(host).to_bytes())
            && CStr::from_ptr(port).to_bytes() == OWN_PORT.as_bytes();
        let path = format!("{SOCKET_PREFIX}{}", if is_local { OWN_PORT } else { "elsewhere" });
        let Answer { info, address } = libc::calloc(1, size_of::<Answer>()).cast::<Answer>().as_mut()?;
        address.sun_family = libc::AF_UNIX as _;
        address.sun_path.iter_mut().zip(path.bytes()).for_each(|(to, from)| *to = from as c_char);
        (info.ai_family, info.ai_socktype) = (libc::AF_UNIX, libc::SOCK_STREAM);
        (info.ai_addr, info.ai_addrlen) = ((&raw mut *address).cast(), size_of::<sockaddr_un>() as _);
        found.write(info);
        Some(Ok(0))
    }

    fn [connect](socket: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
        if length as usize != size_of::<sockaddr_un>() || c_int::from((*address).sa_family) != libc::AF_UNIX {
            return None;
        }
        let path = (*address.cast::<sockaddr_un>()).sun_path.map(|letter| letter as u8);
        let (_, port) = CStr::from_bytes_until_nul(&path).ok()?.to_str().ok()?.rsplit_once(SOCKET_PREFIX)?;
        Some(compute.files.host.connect_back(port == OWN_PORT).and_then(|connected| {
            fcntl_setfl(&connected, fcntl_getfl(BorrowedFd::borrow_raw(socket))?)?;
            let replaced = libc::dup3(connected.as_raw_fd(), socket, libc::O_CLOEXEC);
            if replaced < 0 { Err(Errno::BADF) } else { Ok(0) }
        }))
    }
}
