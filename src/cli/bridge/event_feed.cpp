#include "cli/bridge/event_feed.h"

#include <nlohmann/json.hpp>

#include "cli/operate/node_target.h"
#include "daemon/http/url.h"

namespace emberline {

// Any failure is left to the next poll, and to the session's own watch of the node.
void EventFeed::poll(boost::asio::io_context& loop) {
    if (!std::exchange(may_ask_, false)) {
        return;
    }
    start_call(
        loop, plan_.node,
        {.target = "/v1/events" + (published_.empty() ? "" : "?after=" + url_encoded(published_)),
         .patience = answer_patience},
        [this](const ApiReply& reply) { may_ask_ = !reply.is_refusal("not_a_console"); },
        [this](std::string_view line) {
            publish(line);
            return true;
        });
}

void EventFeed::publish(std::string_view line) {
    if (const auto event = nlohmann::json::parse(line, nullptr, false); event.contains("cursor")) {
        published_ = event.value("cursor", "");
        mqtt_.publish(plan_.topics["events"], line, MqttClient::Retain::no,
                      [this, cursor = published_] { taken_ = cursor; });
    }
}

}  // namespace emberline
