#include "modem/udp_modem.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>

#include "core/base/require.h"
#include "core/port/radio.h"
#include "modem/datagrams.h"
#include "modem/direct_copies.h"
#include "modem/endpoint.h"
#include "modem/host_list.h"
#include "table/text.h"

namespace emberline {
namespace {

using boost::asio::ip::udp;
using boost::system::error_code;
using Address = boost::asio::ip::address_v4;

// On the node's clock. A datagram states its age, so lateness at either end only delays it.
constexpr Duration patience = 4 * stamp_tick;
constexpr Duration age_max = 2 * patience + stamp_tick;
// A socket stays in the group of an adapter that is gone, and no call fails. A new socket costs nothing.
constexpr std::chrono::seconds silence_max{5};
// With no querier, a switch that snoops IGMP forgets a member about 260 s after it joined. That need not
// bring silence: units on the same port are still heard.
constexpr std::chrono::seconds membership_max{30};
constexpr std::chrono::seconds look_up_period{10};

struct Place {
    std::vector<std::string> hosts;
    std::uint16_t port = 0;
};

Place read_place(const std::string& text) {
    const std::size_t colon = std::min(text.rfind(':'), text.size());
    Place place;
    boost::split(place.hosts, text.substr(0, colon), [](char each) { return each == ','; });
    for (std::string& host : place.hosts) {
        const HostPort read = read_host_port(host + text.substr(colon));
        error_code is_no_ipv4;
        boost::asio::ip::make_address_v4(read.host, is_no_ipv4);
        const bool is_name = read.host.find(':') == std::string::npos &&
                             read.host.find_first_not_of("0123456789.") != std::string::npos;
        if ((is_no_ipv4 && !is_name) || read.port == 0) {
            throw InputError(
                fmt::format("{} needs IPv4 addresses or names, and a port above 0", in_quotes(text)));
        }
        host = read.host;
        place.port = read.port;
    }
    return place;
}

std::optional<Address> look_up(const std::string& name) {
    const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
    addrinfo* found = nullptr;
    if (getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) {
        return std::nullopt;
    }
    sockaddr_in first{};
    std::memcpy(&first, found->ai_addr, sizeof first);
    freeaddrinfo(found);
    return Address{ntohl(first.sin_addr.s_addr)};
}

void check(bool done) {
    if (!done) {
        throw boost::system::system_error{errno, boost::system::system_category()};
    }
}

class UdpModem final : public Modem {
public:
    UdpModem(boost::asio::io_context& loop, const Place& place, std::string interface, int slowdown)
        : hosts_(place.hosts, look_up, look_up_period),
          port_(place.port),
          interface_(std::move(interface)),
          slowdown_(slowdown),
          socket_(loop),
          outlet_(loop),
          reopen_timer_(loop) {}

    void use_keys(const std::function<MeshKeys()>& keys) override { keys_ = keys; }

    void start(FrameHandler on_frame) override {
        on_frame_ = std::move(on_frame);
        open();
    }

    [[nodiscard]] std::string fault() const override {
        return hosts_.addresses().empty() ? "UDP: no host's name has been found" : fault_;
    }
    [[nodiscard]] ModemLimits limits() const override { return {.patience = patience * slowdown_}; }

    // The datagram leaves when the frame would have ended.
    [[nodiscard]] WallTime handover(WallTime start, ByteView frame) const override {
        return start + air_time(frame.size()) * slowdown_;
    }

    bool send(WallTime start, ByteView frame) override {
        if (!socket_.is_open()) {
            return false;
        }
        const MeshKeys keys = keys_();
        const auto datagram = [&](bool is_copy) {
            const WallTime now = WallClock::now();
            return datagrams_.write(keys, {.age = std::chrono::floor<Duration>(now - start),
                                           .frame = frame,
                                           .is_copy = is_copy,
                                           .finds_group_held = copies_.finds_group_held(now)});
        };
        const std::vector<Address> targets = hosts_.addresses();
        if (!send_to_all(targets, [&] { return datagram(false); })) {
            return false;
        }
        for (const Address& peer : copies_.take_recipients(start)) {
            if (std::ranges::count(targets, peer) == 0) {
                std::ignore = send_to(peer, datagram(true));
            }
        }
        return true;
    }

private:
    bool send_to_all(const std::vector<Address>& targets, const std::function<Bytes()>& make_datagram) {
        bool sent = false;
        error_code error;
        for (const Address& target : targets) {
            error = send_to(target, make_datagram());
            sent = sent || !error;
        }
        if (sent) {
            fault_.clear();  // opening proves nothing: a link that is down lets a socket bind
        } else if (error && error != boost::asio::error::would_block) {
            fail(error);
        }
        return sent;
    }

    // The kernel keeps datagrams for seconds while it looks for a host that is off, and counts them against
    // their socket. Once they fill it, it takes none for the hosts that are on, so a new one takes its place.
    error_code send_to(const Address& host, const Bytes& bytes) {
        const udp::endpoint target{host, port_};
        const auto datagram = boost::asio::buffer(bytes);
        error_code error;
        (outlet_.is_open() ? outlet_ : socket_).send_to(datagram, target, 0, error);
        if (error == boost::asio::error::would_block) {
            try {
                renew(outlet_);
                outlet_.send_to(datagram, target, 0, error);
            } catch (const boost::system::system_error& failure) {
                return failure.code();
            }
        }
        return error;
    }

    void renew(udp::socket& socket) const {
        udp::socket fresh{socket.get_executor(), udp::v4()};
        fresh.non_blocking(true);
        fresh.set_option(udp::socket::broadcast{true});
        check(interface_.empty() ||
              setsockopt(fresh.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, interface_.data(),
                         static_cast<socklen_t>(interface_.size())) == 0);
        socket = std::move(fresh);
    }

    void open() {
        try {
            ++openings_;
            outlet_.close();
            adapter_ = adapter();
            renew(socket_);
            socket_.set_option(udp::socket::reuse_address{true});
            join_groups();
            socket_.bind({udp::v4(), port_});
            std::ignore = wait_in_kernel();  // the first question turns the kernel's timestamps on
        } catch (const boost::system::system_error& error) {
            return fail(error.code());
        }
        receive();
        opened_ = WallClock::now();
        keep_watch();
        if (!fault_.empty()) {
            send_to_all(hosts_.addresses(),
                        [] { return Bytes{}; });  // an idle node's next frame may be half a minute away
        }
    }

    void keep_watch() {
        has_heard_ = false;
        reopen_timer_.expires_after(silence_max);
        reopen_timer_.async_wait([this](error_code cancelled) {
            if (cancelled || !socket_.is_open()) {
                return;
            }
            log_unknown_names();
            const bool is_stale = !has_heard_ || WallClock::now() - opened_ >= membership_max;
            const bool has_group = std::ranges::any_of(hosts_.addresses(), &Address::is_multicast);
            if ((is_stale && has_group) || adapter() != adapter_) {
                return open();
            }
            keep_watch();
        });
    }

    void log_unknown_names() {
        const std::vector<std::string> unknown = hosts_.unknown();
        if (std::exchange(logged_unknown_, unknown) != unknown && !unknown.empty()) {
            spdlog::warn("cannot find these hosts, and keeps looking: {}",
                         printable(fmt::to_string(fmt::join(unknown, ", "))));
        }
    }

    // The kernel's number for it, which changes when it is reset. 0 if there is none.
    [[nodiscard]] int adapter() const {
        return interface_.empty() ? 0 : static_cast<int>(if_nametoindex(interface_.c_str()));
    }

    void join_groups() {
        check(interface_.empty() || adapter_ != 0);
        const int hears_other_groups = 0;  // that other programs here have joined
        check(setsockopt(socket_.native_handle(), IPPROTO_IP, IP_MULTICAST_ALL, &hears_other_groups,
                         sizeof hears_other_groups) == 0);
        for (const Address& target : hosts_.addresses()) {
            const ip_mreqn group{.imr_multiaddr = {htonl(target.to_uint())}, .imr_ifindex = adapter_};
            check(!target.is_multicast() || setsockopt(socket_.native_handle(), IPPROTO_IP, IP_ADD_MEMBERSHIP,
                                                       &group, sizeof group) == 0);
        }
    }

    // An interface that comes back is a new one to the kernel, and needs a new socket.
    void fail(error_code error) {
        fault_ = fmt::format("{}: {}", interface_.empty() ? "UDP" : printable(interface_), error.message());
        socket_.close(error);
        reopen_timer_.expires_after(reopen_period);
        reopen_timer_.async_wait([this](error_code cancelled) {
            if (!cancelled) {
                open();
            }
        });
    }

    // How long the last datagram waited for this process. It errs short, so that no frame seems early.
    [[nodiscard]] WallDuration wait_in_kernel() {
        timespec came{};
        if (ioctl(socket_.native_handle(), SIOCGSTAMPNS, &came) != 0) {
            return {};
        }
        const WallDuration waited = std::chrono::system_clock::now().time_since_epoch() -
                                    std::chrono::seconds{came.tv_sec} - WallDuration{came.tv_nsec};
        return std::max(waited, WallDuration{});
    }

    void receive() {
        socket_.async_receive_from(boost::asio::buffer(heard_), sender_,
                                   [this, opening = openings_](error_code error, std::size_t bytes) {
                                       if (!socket_.is_open() || opening != openings_) {
                                           return;
                                       }
                                       if (error) {
                                           return fail(error);
                                       }
                                       hear(ByteView{heard_}.first(bytes));
                                       if (socket_.is_open()) {  // a send in there may have failed
                                           receive();
                                       }
                                   });
    }

    void hear(ByteView datagram) {
        const std::optional<AgedFrame> aged = datagrams_.read(keys_(), datagram);
        if (!aged) {
            return;
        }
        has_heard_ = true;
        const WallDuration age = wait_in_kernel() + aged->age;
        const WallTime started = WallClock::now() - age;
        if (age <= age_max * slowdown_ &&
            (!aged->is_vouched_for || copies_.hear(started, sender_.address().to_v4(), *aged))) {
            on_frame_(started, aged->frame);
        }
    }

    HostList hosts_;
    std::vector<std::string> logged_unknown_;
    std::uint16_t port_;
    std::string interface_;
    int adapter_ = 0;  // to which the socket is bound
    int slowdown_;
    std::function<MeshKeys()> keys_ = [] { return MeshKeys{}; };
    Datagrams datagrams_{slowdown_};
    DirectCopies copies_{slowdown_};
    udp::socket socket_;
    udp::socket outlet_;  // sends in its place, once that has been full
    std::uint64_t openings_ = 0;
    WallTime opened_;
    bool has_heard_ = false;  // another node, and not its own echo
    boost::asio::steady_timer reopen_timer_;
    FrameHandler on_frame_;
    std::string fault_;
    udp::endpoint sender_;
    std::array<std::uint8_t, Datagrams::bytes_max + 1> heard_{};  // a byte more shows one that is too long
};

}  // namespace

std::unique_ptr<Modem> open_udp_modem(boost::asio::io_context& loop, const std::string& place,
                                      const std::string& interface, int slowdown) {
    return std::make_unique<UdpModem>(loop, read_place(place), interface, slowdown);
}

}  // namespace emberline
