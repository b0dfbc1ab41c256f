#include "cli/bridge/command_message.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/operate/node_target.h"
#include "core/base/require.h"
#include "daemon/api/documents.h"
#include "daemon/http/url.h"
#include "table/text.h"

namespace emberline {
namespace {

using nlohmann::json;

constexpr std::size_t message_bytes_limit = 8192;  // the longest command fits with every byte escaped
constexpr std::size_t target_bytes_max = 4096;     // within the API's limit on headers
// The bridge goes on to the next message once this one is queued. A redelivery looks like any other message.
constexpr std::array<std::string_view, 4> bridges_own{"wait", "timeout_s", "first_try", "waited_s"};

std::string option_text(const json& value) {
    const auto plain = [](const json& each) {
        return each.is_string() ? each.get<std::string>() : each.dump();
    };
    if (!value.is_array()) {
        return plain(value);
    }
    std::vector<std::string> parts;
    std::transform(value.begin(), value.end(), std::back_inserter(parts), plain);
    return fmt::to_string(fmt::join(parts, ","));
}

std::string payload_of(const json& message) {
    const json text = message.value("text", json{});
    const json encoded = message.value("payload_base64", json{});
    if (text.is_string() == encoded.is_string()) {
        throw InputError("give the command as a string, in either text or payload_base64");
    }
    if (text.is_string()) {
        return text;
    }
    const Bytes bytes = from_base64(encoded);
    return {bytes.begin(), bytes.end()};
}

// The node judges the options, so a mistyped one never passes as none.
ApiRequest request_of(const json& message, std::chrono::milliseconds waited) {
    if (!message.is_object()) {
        throw InputError(fmt::format("a command is a JSON object of {} bytes at most", message_bytes_limit));
    }
    if (!message.value("retry_key", json{}).is_string()) {
        throw InputError("a command needs a retry_key, as a string: MQTT may deliver a message twice");
    }
    std::string target = fmt::format("/v1/commands?wait=queued&waited_s={:.3f}",
                                     std::chrono::duration<double>{waited}.count());
    for (const auto& [name, value] : message.items()) {
        if (std::ranges::count(bridges_own, name) > 0) {
            throw InputError(fmt::format("a message cannot set {}", name));
        }
        if (name != "text" && name != "payload_base64") {
            target += fmt::format("&{}={}", url_encoded(name), url_encoded(option_text(value)));
        }
    }
    if (target.size() > target_bytes_max) {
        throw InputError("the command's options are too long");
    }
    return {.method = "POST", .target = target, .body = payload_of(message), .patience = answer_patience};
}

}  // namespace

std::string submit_message(const NodeAddress& node, const std::string& message,
                           std::chrono::milliseconds waited) {
    const json fields = message.size() <= message_bytes_limit ? json::parse(message, nullptr, false) : json{};
    Document answer;
    try {
        const ApiReply reply = call_node(node, request_of(fields, waited));
        if (!reply.failure.empty()) {
            fail_with(reply);
        }
        answer = Document::parse(reply.body);
    } catch (const InputError& error) {
        answer = {{"error", "invalid"}, {"message", error.what()}};
    }
    if (fields.contains("retry_key") && fields.at("retry_key").is_string()) {
        answer.emplace("retry_key", printable(fields.at("retry_key").get<std::string>()));
    }
    return to_line(answer);
}

}  // namespace emberline
