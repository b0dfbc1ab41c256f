#pragma once

#include <boost/asio/io_context.hpp>

#include "cli/bridge/cursor_file.h"
#include "cli/bridge/mqtt_client.h"
#include "daemon/client/api_client.h"

namespace emberline {

struct BridgePlan {
    NodeAddress node;
    Broker broker;
    std::string topic;  // the node's own topics are below it
    Cursor cursor;
    LogIndex first_index = 1;  // the broker's cursor takes it no further back
    bool takes_commands = false;
};

// One connection between a node and a broker. When either fails, both end, and the next session starts from
// the cursor; so no state needs mending.
class BridgeSession {
public:
    BridgeSession(BridgePlan plan, CursorFile& file, std::function<void(const Cursor&)> on_ready);
    // Ends only by throwing CommandFailure: `unreachable` if a later session may do better.
    void run() { loop_.run(); }

private:
    [[nodiscard]] MqttClient::Session mqtt_session();
    [[nodiscard]] std::string topic(std::string_view name) const;
    void on_connected();
    void on_message(const std::string& from, const std::string& payload);
    void begin();
    void read_log();
    void publish_entry(std::string_view line);
    void publish_answer(std::string_view line);
    void save_cursor_once_drained();
    void save_cursor(CursorFile::Clock::time_point drained);

    BridgePlan plan_;
    CursorFile& file_;
    std::function<void(const Cursor&)> on_ready_;
    boost::asio::io_context loop_{1};
    boost::asio::steady_timer timer_{loop_};
    Cursor cursor_;
    std::optional<Cursor> retained_;
    LogIndex published_ = 0;
    bool reading_ = false;
    bool took_command_ = false;  // since the broker was last asked whether it has more
    MqttClient mqtt_;
};

}  // namespace emberline
