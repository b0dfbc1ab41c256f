// A topic is a set of commands of which each supersedes the ones before, such as a gate's positions. It is
// read from the payload, so it costs nothing on the air and works from any client.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace emberline::act {

struct Topic {
    std::string name;                  // this and the actions are plain names
    std::vector<std::string> actions;  // they need not name the topic. Empty: any action that does
    std::string safe;                  // the action to take in doubt; may be empty
    bool once = false;                 // its actions are events, and no positions
    std::optional<double> within_s;    // the greatest age of an unsafe action; nothing for the default
    std::map<std::string, std::string> spellings;  // of the actions, as they were declared

    // Throws InputError. Any name may be spelled freely, and `actions` has commas between them.
    [[nodiscard]] static Topic declare(std::string_view name, std::string_view actions,
                                       std::string_view safe);
    [[nodiscard]] std::string as_declared(const std::string& action) const {
        return spellings.contains(action) ? spellings.at(action) : action;
    }
};

// What a payload asks of one unit's topic.
struct Request {
    enum class Claim : std::uint8_t {
        own,
        other,    // it names another topic
        unnamed,  // it names neither a topic nor one of this topic's actions
    };
    Claim claim = Claim::unnamed;
    std::string action;
    std::optional<double> start_s;  // after its stamp
    std::string fault;              // why it cannot be carried out, if so
};

inline constexpr std::string_view not_understood = "not understood";

// Text is "[TOPIC] ACTION ...", where the further words may be start times: "siren-4=5 *=8". JSON is an
// object that may have "topic", "action" and "start_s". `unit_names` are the unit's id and name.
[[nodiscard]] Request read_request(std::string_view payload, const Topic& topic,
                                   const std::vector<std::string>& unit_names);

}  // namespace emberline::act
