#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <string>
#include <utility>

#include "core/replica/order/order.h"

namespace emberline::order_test {

using Serial = std::uint16_t;  // names a command across the whole mesh, and is its body

struct Violation : std::runtime_error {
    using std::runtime_error::runtime_error;
};

void expect(bool holds, const char* otherwise);

// Sees what no node can, and throws a Violation the moment that a promise is broken.
class Witness {
public:
    Serial submitted(NodeId console);
    void saved_command(NodeId node, Serial command) { commands_[command].copies.insert(node); }
    void saved_log(NodeId node, LogIndex whole_through);
    void accepted(Serial command);
    void doubted(Serial command) { commands_[command].in_doubt = true; }
    void appended(LogIndex index, Serial command, Stamp stamp, const Membership& membership);
    void jumped(LogPosition position) const;
    void entered(const Membership& membership);
    void posted(const Notice& notice);
    // No disk or running node knows of a later view, so the mesh may decide it anew.
    void forget_views_after(ViewNumber number);
    // Two live copies of a console have no one order of submission.
    void allow_twin(NodeId node) { twinned_.insert(node); }
    void count(const std::string& event) { ++events_[event]; }

    [[nodiscard]] const std::vector<Serial>& log() const { return log_; }
    [[nodiscard]] bool is_logged(Serial command) const { return commands_[command].logged; }
    [[nodiscard]] bool is_accepted(Serial command) const { return commands_[command].accepted; }
    // A running console can lose track of a command only if a twin has stamped in its place.
    [[nodiscard]] bool is_lost_to_twin(Serial command) const {
        return commands_[command].in_doubt && twinned_.contains(commands_[command].console);
    }
    [[nodiscard]] bool has_logged_all_accepted() const;
    [[nodiscard]] const Membership& newest_view() const { return views_.rbegin()->second; }
    [[nodiscard]] const std::map<std::string, std::uint64_t>& events() const { return events_; }

private:
    struct Command {
        NodeId console{};
        bool accepted = false;
        bool logged = false;
        bool in_doubt = false;
        std::set<NodeId> copies;  // every node whose disk has ever had it
    };

    void expect_majority_copies(Serial command) const;

    std::vector<Command> commands_;
    std::vector<Serial> log_;
    std::vector<Stamp> stamps_;
    std::map<NodeId, Serial> last_logged_;
    std::map<NodeId, LogIndex> whole_through_;
    std::map<ViewNumber, Membership> views_;
    std::map<std::uint64_t, Bytes> decisions_;
    std::map<std::string, std::uint64_t> events_;
    std::set<NodeId> twinned_;
};

}  // namespace emberline::order_test
