#include "modem/udp_modem.h"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <net/if.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "core/base/require.h"
#include "core/port/radio.h"
#include "modem/datagrams.h"
#include "modem/endpoint.h"
#include "table/text.h"

namespace emberline {
namespace {

using boost::asio::ip::udp;
using boost::system::error_code;

// On the node's clock. A datagram states its age, so lateness at either end only delays it.
constexpr Duration patience = 4 * stamp_tick;
constexpr Duration age_max = 2 * patience + stamp_tick;
// A socket stays in the group of an adapter that is gone, and no call fails. A new socket costs nothing.
constexpr std::chrono::seconds silence_max{5};

std::vector<udp::endpoint> resolve_all(const std::string& place) {
    const std::size_t colon = std::min(place.rfind(':'), place.size());
    std::vector<std::string> hosts;
    boost::split(hosts, place.substr(0, colon), [](char each) { return each == ','; });
    std::vector<udp::endpoint> all;
    for (const std::string& host : hosts) {
        all.push_back(resolve_udp(host + place.substr(colon)));
        if (!all.back().address().is_v4() || all.back().port() == 0) {
            throw InputError(fmt::format("{} needs IPv4 addresses and a port above 0", in_quotes(place)));
        }
    }
    return all;
}

void check(bool done) {
    if (!done) {
        throw boost::system::system_error{errno, boost::system::system_category()};
    }
}

class UdpModem final : public Modem {
public:
    UdpModem(boost::asio::io_context& loop, const std::string& place, std::string interface, int slowdown)
        : targets_(resolve_all(place)),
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

    [[nodiscard]] std::string fault() const override { return fault_; }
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
        return send_to_all([&] {
            return datagrams_.write(keys, {std::chrono::floor<Duration>(WallClock::now() - start), frame});
        });
    }

private:
    bool send_to_all(const std::function<Bytes()>& make_datagram) {
        bool sent = false;
        error_code error;
        for (const udp::endpoint& target : targets_) {
            const Bytes datagram = make_datagram();
            error = send_to(target, boost::asio::buffer(datagram));
            sent = sent || !error;
        }
        if (sent) {
            fault_.clear();  // opening proves nothing: a link that is down lets a socket bind
        } else if (error != boost::asio::error::would_block) {
            fail(error);
        }
        return sent;
    }

    // The kernel keeps datagrams for seconds while it looks for a host that is off, and counts them against
    // their socket. Once they fill it, it takes none for the hosts that are on, so a new one takes its place.
    error_code send_to(const udp::endpoint& target, boost::asio::const_buffer datagram) {
        error_code error;
        (outlet_.is_open() ? outlet_ : socket_).send_to(datagram, target, 0, error);
        if (error == boost::asio::error::would_block && targets_.size() > 1) {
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
            const udp::endpoint& first = targets_.front();
            const bool one_group = targets_.size() == 1 && first.address().is_multicast();
            ++openings_;
            outlet_.close();
            renew(socket_);
            socket_.set_option(udp::socket::reuse_address{true});
            join_groups();
            socket_.bind(one_group ? first : udp::endpoint{udp::v4(), first.port()});
            std::ignore = wait_in_kernel();  // the first question turns the kernel's timestamps on
        } catch (const boost::system::system_error& error) {
            return fail(error.code());
        }
        receive();
        if (std::ranges::any_of(targets_,
                                [](const auto& target) { return target.address().is_multicast(); })) {
            reopen_if_silent();
        }
        if (!fault_.empty()) {
            send_to_all([] { return Bytes{}; });  // an idle node's next frame may be half a minute away
        }
    }

    void reopen_if_silent() {
        has_heard_ = false;
        reopen_timer_.expires_after(silence_max * slowdown_);
        reopen_timer_.async_wait([this](error_code cancelled) {
            if (!cancelled && socket_.is_open()) {
                has_heard_ ? reopen_if_silent() : open();
            }
        });
    }

    void join_groups() {
        const int index = interface_.empty() ? 0 : static_cast<int>(if_nametoindex(interface_.c_str()));
        check(interface_.empty() || index != 0);
        for (const udp::endpoint& target : targets_) {
            const ip_mreqn group{.imr_multiaddr = {htonl(target.address().to_v4().to_uint())},
                                 .imr_ifindex = index};
            check(!target.address().is_multicast() ||
                  setsockopt(socket_.native_handle(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &group, sizeof group) ==
                      0);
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
        socket_.async_receive(
            boost::asio::buffer(heard_), [this, opening = openings_](error_code error, std::size_t bytes) {
                if (!socket_.is_open() || opening != openings_) {
                    return;
                }
                if (error) {
                    return fail(error);
                }
                has_heard_ = true;
                if (const auto aged = datagrams_.read(keys_(), ByteView{heard_}.first(bytes))) {
                    const WallDuration age = wait_in_kernel() + aged->age;
                    if (age <= age_max * slowdown_) {
                        on_frame_(WallClock::now() - age, aged->frame);
                    }
                }
                if (socket_.is_open()) {  // a send in there may have failed
                    receive();
                }
            });
    }

    std::vector<udp::endpoint> targets_;
    std::string interface_;
    int slowdown_;
    std::function<MeshKeys()> keys_ = [] { return MeshKeys{}; };
    Datagrams datagrams_{slowdown_};
    udp::socket socket_;
    udp::socket outlet_;  // sends in its place, once that has been full
    std::uint64_t openings_ = 0;
    bool has_heard_ = false;
    boost::asio::steady_timer reopen_timer_;
    FrameHandler on_frame_;
    std::string fault_;
    std::array<std::uint8_t, Datagrams::bytes_max + 1> heard_{};  // a byte more shows one that is too long
};

}  // namespace

std::unique_ptr<Modem> open_udp_modem(boost::asio::io_context& loop, const std::string& place,
                                      const std::string& interface, int slowdown) {
    return std::make_unique<UdpModem>(loop, place, interface, slowdown);
}

}  // namespace emberline
