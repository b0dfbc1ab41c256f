#include "cli/bridge/cot_feed.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/bridge/cot_event.h"
#include "cli/frame/wording.h"
#include "modem/endpoint.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::string_view udp_prefix = "udp:";
constexpr std::chrono::milliseconds datagram_gap{2};  // a burst would overflow a phone's buffer
constexpr int intervals_until_stale = 4;              // so a map bears three lost events in a row

// A console that is catching up, or busy, refuses for a while.
std::vector<nlohmann::json> read_table(const NodeTarget& node) {
    try {
        return node.ask_lines("/v1/nodes");
    } catch (const CommandFailure& failure) {
        throw CommandFailure(ExitCode::unreachable, failure.what());
    }
}

// The interfaces by which a datagram to a group might leave.
std::set<std::string> present_networks(int family) {
    ifaddrs* first = nullptr;
    const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all{getifaddrs(&first) == 0 ? first : nullptr,
                                                           freeifaddrs};
    std::set<std::string> names;
    for (const ifaddrs* each = all.get(); each != nullptr; each = each->ifa_next) {
        if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == family &&
            (each->ifa_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP) {
            const std::string_view label = each->ifa_name;
            names.emplace(label.substr(0, label.find(':')));
        }
    }
    return names;
}

bool leaves_network_open(const boost::asio::ip::address& address) {
    return address.is_v6() ? address.is_multicast() && address.to_v6().scope_id() == 0
                           : address.is_multicast() || address == boost::asio::ip::address_v4::broadcast();
}

}  // namespace

CotFeed::CotFeed(const std::string& destination, std::string interface, std::chrono::seconds interval,
                 Output& output)
    : interval_(interval), interface_(std::move(interface)), output_(output) {
    if (destination.starts_with(udp_prefix)) {
        receiver_ = resolve_udp(destination.substr(udp_prefix.size()));
    }
    if (receiver_.port() == 0 && destination != "-") {
        throw InputError(fmt::format("--cot is udp:HOST:PORT, or - for standard output, and not {}",
                                     in_quotes(destination)));
    }
}

// Anew for each table, since networks come and go. The default route would often choose an uplink.
void CotFeed::open_socket() {
    std::string name = interface_;
    if (name.empty() && leaves_network_open(receiver_.address())) {
        networks_.merge(present_networks(receiver_.protocol().family()));
        if (networks_.size() > 1) {
            throw InputError(
                fmt::format("this machine is on several networks, and the events are not encrypted; give one "
                            "of these as --interface: {}",
                            fmt::join(networks_, ", ")));
        }
        name = networks_.empty() ? "lo" : *networks_.begin();
    }
    socket_ = boost::asio::ip::udp::socket{loop_, receiver_.protocol()};
    socket_.set_option(boost::asio::socket_base::broadcast{true});
    if (!name.empty() && setsockopt(socket_.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, name.data(),
                                    static_cast<socklen_t>(name.size())) != 0) {
        throw CommandFailure(ExitCode::unreachable, "cannot send by the interface " + in_quotes(name));
    }
}

void CotFeed::send_table(const NodeTarget& node) {
    if (receiver_.port() != 0) {
        open_socket();
    }
    const nlohmann::json status = node.ask("GET", "/v1/status");
    if (status.at("role") != "console") {
        throw InputError("only a console knows the other units, and this node is a relay");
    }
    std::vector<nlohmann::json> units = read_table(node);
    const std::size_t unplaced =
        std::erase_if(units, [](const nlohmann::json& unit) { return unit.at("latitude").is_null(); });
    if (units.empty()) {
        throw InputError(
            "no unit has a place on the map: give the roster a latitude and a longitude, and run `emberline "
            "provision --rename`");
    }
    if (std::exchange(unplaced_, unplaced) != unplaced && unplaced > 0) {
        output_.note(fmt::format("Left out, for want of a place: {}.", counted(unplaced, "unit")));
    }
    const auto round = interval_ + std::chrono::ceil<std::chrono::seconds>(std::ssize(units) * datagram_gap);
    const CotSpan span{std::chrono::system_clock::now(), intervals_until_stale * round};
    for (const nlohmann::json& unit : units) {
        send(cot_event(status.at("mesh"), unit, span));
    }
}

void CotFeed::send(const std::string& event) {
    if (!socket_.is_open()) {
        output_.result({{"event", event}}, event);
        return;
    }
    boost::system::error_code error;
    socket_.send_to(boost::asio::buffer(event), receiver_, 0, error);
    if (error) {
        throw CommandFailure(
            ExitCode::unreachable,
            fmt::format("cannot send to {}: {}", receiver_.address().to_string(), error.message()));
    }
    std::this_thread::sleep_for(datagram_gap);
}

}  // namespace emberline
