// What a leaving console gives to the one that relieves it.
#pragma once

#include <map>
#include <set>

#include "cli/operate/node_target.h"
#include "core/service/console/command.h"
#include "daemon/http/boot_clock.h"

namespace emberline {

class ShiftChange {
public:
    using Clock = std::chrono::steady_clock;

    // `heir` may be null. Throws InputError unless it is another console of the mesh, and signed on.
    ShiftChange(const NodeTarget& leaver, const NodeTarget* heir);

    // Gives the heir a try of each open command that may go, in order. Call it until is_complete().
    void pass_commands();
    // Of a command that the leaver has given up: an earlier run may have passed it on before that.
    void look_for(const nlohmann::json& command);

    // The heir has had it accepted, and it is not overridden.
    [[nodiscard]] bool is_passed(Ticket ticket) const { return passed_.contains(ticket); }
    [[nodiscard]] bool awaits_heir() const { return !under_way_.empty(); }
    // The mesh goes on without the leaver, and the heir has seen each of its commands to an end.
    [[nodiscard]] bool is_complete() const { return is_dropped_ && !awaits_heir() && has_offered_all_; }
    // What became of its passing on, in words; empty if none was tried.
    [[nodiscard]] std::string remark_on(Ticket ticket) const;

private:
    bool offer(const nlohmann::json& passage, const Given& listing);
    void ask_heir();

    const NodeTarget& leaver_;
    const NodeTarget* heir_;
    NodeId leaver_id_{};
    std::map<Ticket, Ticket> under_way_;  // with the heir's ticket
    std::set<Ticket> offered_;
    std::set<Ticket> passed_;
    std::map<Ticket, std::string> remarks_;
    bool is_dropped_ = false;
    bool has_offered_all_ = false;
};

}  // namespace emberline
