// A client of a node's HTTP API, which docs/operators/api.md describes.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace boost::asio {
class io_context;
}

namespace emberline {

class FarClock;
struct Given;

struct NodeAddress {
    std::string url;  // http://HOST:PORT or https://HOST:PORT. Another machine is reached by TLS either way
    std::string token;
    std::string certificate;  // the authorities to trust, as PEM. Empty: the system's
    // With it, each answer's reading is kept, which spares submit_to_node() a round trip.
    std::shared_ptr<FarClock> clock;
};

struct ApiRequest {
    std::string method = "GET";
    std::string target;  // the path and query, such as /v1/log?from=1
    std::string body;
    // For the answer to begin, and then for each silence within it. Nothing: no limit.
    std::optional<std::chrono::milliseconds> patience;
    std::function<std::chrono::milliseconds()> more_patience;  // asked once, when `patience` is over
    bool follows = false;  // once its answer has begun, it may be silent for any time
};

struct ApiReply {
    unsigned status = 0;  // 0 if no answer came
    std::string body;
    std::string failure;     // why the exchange did not finish with the node's own answer; empty if it did
    bool connected = false;  // if not, the node cannot have seen the request

    [[nodiscard]] bool ok() const { return failure.empty() && status / 100 == 2; }
    // The failure, or the node's own words for its refusal.
    [[nodiscard]] std::string problem() const;
    [[nodiscard]] bool is_refusal(std::string_view error) const;
};

// Gets each line of a successful answer as it arrives, without its newline. Returning false hangs up.
using LineHandler = std::function<bool(std::string_view line)>;
using ReplyHandler = std::function<void(ApiReply)>;

// Makes one request on a connection of its own, and calls `on_reply` exactly once, when it has ended.
// Throws InputError for a wrong address or certificate.
// With `on_line`, a successful answer's body goes there and not into the reply.
void start_call(boost::asio::io_context& context, const NodeAddress& node, ApiRequest request,
                ReplyHandler on_reply, LineHandler on_line = {});

// The same, blocking.
[[nodiscard]] ApiReply call_node(const NodeAddress& node, ApiRequest request, LineHandler on_line = {});
// Likewise, for a command. It tells the node when that was given, so that no stall makes it look newer.
[[nodiscard]] ApiReply submit_to_node(NodeAddress node, const ApiRequest& request, const Given& given);

}  // namespace emberline
