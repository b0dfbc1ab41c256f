// The application beside one node. It submits and follows over HTTP, as any other client would.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "daemon/client/api_client.h"
#include "medium/trace.h"

namespace emberline::cluster {

class NodeClient {
public:
    // Rows come without their times. The client must live as long as `loop` runs.
    NodeClient(boost::asio::io_context& loop, NodeId node, Role role, trace::RowHandler on_row);

    // The node has begun to serve, or its process has ended.
    void connect(const NodeAddress& address);
    void disconnect();
    // Follows again whatever stream has broken off.
    void repair();

    // Waits for connect() if the node is still starting.
    void submit(std::size_t command, const Submission& submission);
    // Likewise, for records of the authority.
    void carry(const std::vector<Bytes>& records);
    // Listens for the fate of a command that an earlier client submitted, but for what that one heard.
    void watch(std::size_t command, bool has_targets);
    void note_accepted(std::size_t command) { unaccepted_.erase(command); }
    void note_confirmed(std::size_t command) { unconfirmed_.erase(command); }

    // It stands in for the application only with the scenario's commands: a person's own gate answers the
    // rest.
    void confirm_on_delivery(Digest digest) { to_confirm_.insert(digest); }

    // The last index handed over. The application keeps it on the node's disk, so it shares that disk's fate.
    [[nodiscard]] LogIndex cursor() const { return cursor_; }
    void set_cursor(LogIndex cursor) { cursor_ = cursor; }

private:
    void follow(bool NodeClient::*open, std::string target, void (NodeClient::*on_line)(std::string_view));
    void on_entry(std::string_view line);
    void on_command(std::string_view line);
    void post_waiting();

    boost::asio::io_context& loop_;
    NodeId node_;
    Role role_;
    trace::RowHandler on_row_;
    std::optional<NodeAddress> address_;
    std::uint64_t connection_ = 0;  // tells an ended process's streams from its successor's
    bool log_open_ = false;
    bool commands_open_ = false;
    bool is_index_ambiguous_ = false;  // after an order to go on
    LogIndex cursor_ = 0;
    // All four are bounded by the scenario's load.
    std::set<Digest> to_confirm_;
    std::deque<std::pair<std::optional<std::size_t>, ApiRequest>> waiting_;  // each with its command
    std::map<std::size_t, std::optional<Stamp>> unaccepted_;
    std::set<std::size_t> unconfirmed_;
    std::size_t posts_open_ = 0;
};

}  // namespace emberline::cluster
