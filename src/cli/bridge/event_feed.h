// What goes to `events`.
#pragma once

#include "cli/bridge/bridge_plan.h"

namespace emberline {

class EventFeed {
public:
    EventFeed(const BridgePlan& plan, MqttClient& mqtt) : plan_(plan), mqtt_(mqtt) {}

    // The cursor of the last event that the broker took. Empty before the first.
    [[nodiscard]] const std::string& taken() const { return taken_; }
    void resume_after(const std::string& taken) { published_ = taken_ = taken; }
    void poll(boost::asio::io_context& loop);

private:
    void publish(std::string_view line);

    const BridgePlan& plan_;
    MqttClient& mqtt_;
    std::string taken_;
    std::string published_;
    bool may_ask_ = true;
};

}  // namespace emberline
