#include "daemon/words/position.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {

std::string state_of(std::map<std::string, std::string> positions, const std::set<std::string>& troubled) {
    if (positions.size() == 1) {
        return positions.begin()->second;
    }
    std::vector<std::pair<std::string, std::string>> ranked{positions.begin(), positions.end()};
    std::ranges::stable_partition(ranked, [](const auto& one) { return one.first == gate_topic; });
    std::string state;
    const auto add = [&](const std::string& topic, std::string_view position) {
        const std::string longer =
            fmt::format("{}{}{} {}", state, state.empty() ? "" : ", ", topic, position);
        const bool fits = !short_text_fault(longer);
        state = fits ? longer : state;
        return fits;
    };
    if (std::ranges::all_of(ranked, [&](const auto& one) { return add(one.first, one.second); })) {
        return state;
    }
    state.clear();
    std::ranges::stable_partition(ranked, [&](const auto& one) { return troubled.contains(one.first); });
    for (const auto& [topic, position] : ranked) {
        std::string word = position.substr(0, position.find(' '));
        word.erase(word.find_last_not_of(",;") + 1);
        // A part of a word still differs from the wanted one.
        while (!add(topic, word) && troubled.contains(topic) && word.size() > 1) {
            word.pop_back();
        }
    }
    return state;
}

std::string position_in(std::string_view state, std::string_view topic, bool is_main) {
    std::vector<std::string> parts;
    boost::iter_split(parts, state, boost::first_finder(", "));
    for (const std::string& part : parts) {
        if (const std::size_t gap = part.find(' ');
            gap != std::string::npos && topic_of_word(part.substr(0, gap)) == topic) {
            return part.substr(gap + 1);
        }
    }
    return std::string{is_main ? state : ""};
}

std::string action_for(std::string_view position) {
    std::string word = boost::to_lower_copy(std::string{position.substr(0, position.find(' '))});
    word.erase(word.find_last_not_of(".,;:!") + 1);
    if (word == "closed" || word == "shut") {
        return "close";
    }
    return word == "opened" ? "open" : word;
}

// An action is a plain name, which has lost its case and its underscores, but not a number's sign.
bool is_result_of(std::string_view position, std::string_view action) {
    const std::string word = action_for(position);
    const std::string meant = action_for(action);
    const std::optional<double> number = parse_number<double>(word);
    return meant == call_off_action || word == meant || (number && number == parse_number<double>(meant)) ||
           (!word.starts_with('-') && plain_name(word) == meant);
}

}  // namespace emberline
