// What one `emberline act` drives, and what a command asks of it.
#pragma once

#include <map>

#include "core/entry/entry.h"

namespace emberline::act {

struct Topic {
    std::string name;                  // this and the actions are plain names
    std::vector<std::string> actions;  // empty for any
    std::string safe;                  // the action to take in doubt; may be empty
    bool once = false;                 // its actions are events, and no positions
    std::optional<double> within_s;    // the greatest age of an unsafe action; nothing for the default
    double timeout_s = 30;             // for a position to be reached
    std::map<std::string, std::string> spellings;  // of the actions, as they were declared

    // Throws InputError. Any name may be spelled freely, and `actions` has commas between them.
    [[nodiscard]] static Topic declare(std::string_view name, std::string_view actions,
                                       std::string_view safe);
    // As entries have it: "gate" for "barrier".
    [[nodiscard]] std::string word() const;
    // Its unsafe actions add up, as a siren's do.
    [[nodiscard]] bool has_sounds() const { return once || word() == siren_topic; }
    [[nodiscard]] bool is_sound(const std::string& action) const {
        return has_sounds() && action != (word() == siren_topic ? silencing() : safe);
    }
    // The action for a call-off that leaves nothing sounding. Empty for none.
    [[nodiscard]] std::string silencing() const;
    [[nodiscard]] bool lists(const std::string& action) const {
        return std::ranges::count(actions, action) > 0;
    }
    [[nodiscard]] std::string as_declared(const std::string& action) const {
        return spellings.contains(action) ? spellings.at(action) : action;
    }
};

struct Request {
    std::string action;
    std::optional<double> start_s;  // after its stamp
    std::string fault;              // why it cannot be carried out, if so
    bool has_topic = true;
    bool is_test = false;  // it then has a fault too, since it is no move
};

inline constexpr std::string_view not_understood = "not understood";

// Nothing if the entry is not for that topic. One with no topic that names the unit is not understood.
[[nodiscard]] std::optional<Request> request_of(const Entry& entry, const Topic& topic, NodeId unit,
                                                std::string_view unit_name);

}  // namespace emberline::act
