#include "cli/bridge/cot_feed.h"

#include <fmt/format.h>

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

}  // namespace

CotFeed::CotFeed(const std::string& destination, std::chrono::seconds interval, Output& output)
    : interval_(interval), output_(output) {
    if (destination.starts_with(udp_prefix)) {
        receiver_ = resolve_udp(destination.substr(udp_prefix.size()));
        socket_.open(receiver_.protocol());
        socket_.set_option(boost::asio::socket_base::broadcast{true});
    }
    if (receiver_.port() == 0 && destination != "-") {
        throw InputError(fmt::format("--cot is udp:HOST:PORT, or - for standard output, and not {}",
                                     in_quotes(destination)));
    }
}

void CotFeed::send_table(const NodeTarget& node) {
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
