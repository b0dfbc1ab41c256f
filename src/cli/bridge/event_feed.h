// What goes to `events`.
#pragma once

#include "cli/bridge/bridge_plan.h"

namespace emberline {

class EventFeed {
public:
    // `taken` is the cursor of the last event that the broker took. It outlasts a session.
    EventFeed(const BridgePlan& plan, MqttClient& mqtt, std::string& taken)
        : plan_(plan), mqtt_(mqtt), taken_(taken), published_(taken) {}

    void poll(boost::asio::io_context& loop);

private:
    void publish(std::string_view line);

    const BridgePlan& plan_;
    MqttClient& mqtt_;
    std::string& taken_;
    std::string published_;
    bool may_ask_ = true;
};

}  // namespace emberline
