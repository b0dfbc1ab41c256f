#include "cli/act/topic.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "table/text.h"

namespace emberline::act {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view blanks = " \t\r\n\0"sv;
constexpr std::string_view word_ends = " \t\r\n\0.,:;!"sv;
constexpr std::string_view any_unit = "*";

struct Turn {
    std::string unit;
    double start_s = 0;
};
using Schedule = std::vector<Turn>;

// Removes and gives the letters before `end`.
std::string_view take(std::string_view& text, std::size_t end) {
    const std::string_view taken = text.substr(0, end);
    text.remove_prefix(taken.size());
    return taken;
}

bool starts_with_digit(std::string_view text) {
    return text.find_first_of("0123456789") == 0;
}

bool starts_with_number(std::string_view text) {
    take(text, text.find_first_not_of("+-.,"));
    return starts_with_digit(text);
}

// A plain name has no dash at its start, but a number must keep its sign.
std::string plain_action(std::string_view typed) {
    constexpr std::array dashes{"-"sv, "\ufe63"sv, "\uff0d"sv};  // all that fold to the first
    const std::string_view word = trimmed(typed);
    const std::string plain = plain_name(word);
    const bool has_dash =
        std::ranges::any_of(dashes, [&](std::string_view dash) { return word.starts_with(dash); });
    return fmt::format("{}{}", has_dash && starts_with_number(plain) ? "-" : "", plain);
}

// Only a colon may join a word to the next, so that "open.gate-9" is no "open". But "12:30" is one.
std::string take_word(std::string_view& text) {
    take(text, text.find_first_not_of(blanks));
    const std::size_t end = text.find_first_of(blanks);
    const bool is_figures = text.find_first_not_of("0123456789+-.,:;!") >= end;
    const std::string_view word = take(text, is_figures ? end : std::min(end, text.find(':')));
    return plain_action(word.substr(0, word.find_last_not_of(word_ends) + 1));
}

// The word after a topic. Punctuation before it is skipped, but for the point of a number such as ".5".
std::string take_action(std::string_view& text) {
    const std::string_view gap = text.substr(0, text.find_first_not_of(word_ends));
    const bool ends_in_one_point = gap.size() - (gap.find_last_not_of(".,") + 1) == 1;
    take(text, gap.size() - (ends_in_one_point && starts_with_digit(text.substr(gap.size())) ? 1 : 0));
    return take_word(text);
}

std::string checked_word(std::string_view typed) {
    std::string word = plain_action(typed);
    if (word.empty() || short_text_fault(word) ||
        trimmed(typed).find_first_of(word_ends) != std::string::npos ||
        word.find_first_of("/{") != std::string::npos) {
        throw InputError("a topic or an action is one word of up to 32 bytes, unlike " + in_quotes(typed));
    }
    return word;
}

// Empty unless all of it is understood. A name runs from the last time to its "=".
Schedule schedule_in(std::string_view text) {
    Schedule schedule;
    while (!text.empty()) {
        const std::string unit = plain_name(take(text, text.find('=')));
        take(text, text.find_first_not_of(blanks, 1));
        const auto start_s = parse_number<double>(take(text, text.find_first_not_of("0123456789.")));
        const std::string_view gap = take(text, text.find_first_not_of(" \t\r\n\0,;"sv));
        const bool may_be_decimal = gap == "," && text.find_first_of("0123456789") == 0;
        if (unit.empty() || !start_s || may_be_decimal || (gap.empty() && !text.empty())) {
            return {};
        }
        schedule.push_back({unit, *start_s});
    }
    return schedule;
}

Schedule schedule_of(const nlohmann::json& start) {
    const nlohmann::json turns = start.is_object() ? start : nlohmann::json::object({{any_unit, start}});
    Schedule schedule;
    for (const auto& [unit, start_s] : turns.items()) {
        if (!start_s.is_number() || start_s < 0) {
            return {};
        }
        schedule.push_back({plain_name(unit), start_s});
    }
    return schedule;
}

// A unit never takes another's time, nor one of two.
void take_turn(Request& request, const Schedule& schedule, const std::vector<std::string>& unit_names) {
    std::vector<double> own;
    std::vector<double> shared;
    for (const Turn& turn : schedule) {
        if (std::ranges::count(unit_names, turn.unit, plain_name) > 0) {
            own.push_back(turn.start_s);
        } else if (turn.unit == any_unit) {
            shared.push_back(turn.start_s);
        }
    }
    if (const std::vector<double>& times = own.empty() ? shared : own; times.size() == 1) {
        request.start_s = times.front();
    } else {
        request.fault = "no time for this unit";
    }
}

// Whole words count, so "pump-3" does not end in the name "3".
bool ends_in_name(std::string_view text, const std::vector<std::string>& unit_names) {
    while (!text.empty()) {
        if (std::ranges::count(unit_names, plain_name(text), plain_name) > 0) {
            return true;
        }
        take(text, text.find_first_of(word_ends));
        take(text, text.find_first_not_of(word_ends));
    }
    return false;
}

// Whether the first name is this unit's with words before it, or another's that ends alike.
bool may_hide_own_turn(const Schedule& schedule, std::string_view first,
                       const std::vector<std::string>& unit_names) {
    std::vector<std::string> names = unit_names;
    std::erase_if(names, [](const std::string& name) { return parse_number<unsigned>(name).has_value(); });
    return ends_in_name(first, names) && std::ranges::none_of(schedule, [&](const Turn& turn) {
               return std::ranges::count(unit_names, turn.unit, plain_name) > 0;
           });
}

// A unit may not know the others' names. So any words pass for one, unless they read as a sentence.
bool may_be_name(std::string_view words, const Topic& topic, const std::vector<std::string>& unit_names) {
    constexpr std::array of_sentences{"now"sv,  "immediately"sv, "once"sv, "asap"sv,
                                      "then"sv, "until"sv,       "later"sv};
    constexpr std::array abbreviations{"mt"sv, "st"sv, "ft"sv, "pt"sv, "rd"sv, "no"sv};
    if (std::ranges::count(unit_names, plain_name(words), plain_name) > 0 ||
        words.find_first_of(word_ends) == std::string_view::npos) {
        return true;
    }
    while (!words.empty()) {
        const std::string word = plain_name(take(words, words.find_first_of(word_ends)));
        const std::string_view gap = take(words, words.find_first_not_of(word_ends));
        const bool is_short = word.size() == 1 || std::ranges::count(abbreviations, word) > 0;
        const bool goes_on =
            gap.find_first_not_of(' ') == std::string_view::npos || gap == "." || (gap == ". " && is_short);
        const auto is_action = [&](const std::string& action) {
            return word == action || word == "re" + action;
        };
        if (!goes_on || std::ranges::count(of_sentences, word) > 0 ||
            std::ranges::any_of(topic.actions, is_action)) {
            return false;
        }
    }
    return true;
}

// As "7", "dam-3", "gate3" and "north-gate" do, and "co2" does not.
bool looks_like_unit(std::string_view words, const Topic& topic, const std::vector<std::string>& unit_names) {
    const auto stem_of = [](std::string_view name) {
        return boost::trim_right_copy_if(plain_name(name), boost::is_any_of("0123456789-"));
    };
    const std::string name = plain_name(words.substr(words.find_last_of(blanks) + 1));
    const std::string letters = boost::trim_right_copy_if(name, boost::is_any_of("0123456789."));
    if (letters.ends_with("-" + topic.name)) {
        return true;
    }
    return letters != name &&
           (letters.empty() || std::ispunct(static_cast<unsigned char>(letters.back())) != 0 ||
            letters.ends_with(topic.name) || std::ranges::count(unit_names, letters, stem_of) > 0);
}

// In figures, or in words as "ten" and "twenty-five" are.
bool looks_like_time(std::string_view text) {
    constexpr std::string_view of_times =
        " zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen "
        "sixteen seventeen eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety hundred "
        "thousand second seconds minute minutes hour hours ";
    if (starts_with_number(text)) {
        return true;
    }
    std::vector<std::string> words;
    boost::split(words, plain_name(text.substr(0, text.find_first_of(word_ends))), boost::is_any_of("-"));
    return std::ranges::all_of(words, [&](const std::string& word) {
        return of_times.find(" " + word + " ") != std::string_view::npos;
    });
}

// Whether the words after an unsafe position are meant as start times, even if they are mistyped.
// With no list of actions, a pair such as "ramp=5" is the program's own.
bool means_schedule(std::string_view text, const Topic& topic, const std::vector<std::string>& unit_names) {
    while (text.find('=') != std::string_view::npos) {
        const std::string_view before = trimmed(take(text, text.find('=')));
        take(text, text.find_first_not_of(blanks, 1));
        const std::string_view value = text.substr(0, text.find_first_of(word_ends));
        const bool is_word = !value.empty() && boost::all(value, boost::is_alpha(std::locale::classic()));
        const bool may_be_unit = !before.empty() && starts_with_digit(before.substr(before.size() - 1));
        if (before.ends_with(any_unit) || ends_in_name(before, unit_names) ||
            (!topic.actions.empty() && (looks_like_unit(before, topic, unit_names) || looks_like_time(text) ||
                                        (may_be_unit && !is_word)))) {
            return true;
        }
    }
    return false;
}

Request request_for(std::string action, bool names_topic, const Topic& topic) {
    const bool is_listed = std::ranges::count(topic.actions, action) > 0;
    if (!is_listed && !names_topic) {
        return {};
    }
    const bool is_known = is_listed || (topic.actions.empty() && !short_text_fault(action));
    return {.claim = Request::Claim::own,
            .action = std::move(action),
            .fault = std::string{is_known ? "" : not_understood}};
}

Request read_json(const nlohmann::json& object, const Topic& topic,
                  const std::vector<std::string>& unit_names) {
    // Many serializers write a field that is not set as null.
    const auto field = [&](const char* key) {
        return object.contains(key) && !object.at(key).is_null() ? object.at(key) : nlohmann::json("");
    };
    const nlohmann::json named = field("topic");
    const nlohmann::json action = field("action");
    if (!named.is_string() || !action.is_string()) {
        return {};
    }
    const std::string name = plain_name(named.get<std::string>());
    if (!name.empty() && name != topic.name) {
        return {.claim = Request::Claim::other};
    }
    Request request = request_for(plain_action(action.get<std::string>()), !name.empty(), topic);
    if (const nlohmann::json start = object.value("start_s", nlohmann::json{}); !start.is_null()) {
        take_turn(request, schedule_of(start), unit_names);
    }
    return request;
}

}  // namespace

Topic Topic::declare(std::string_view name, std::string_view actions, std::string_view safe) {
    Topic topic{.name = plain_name(checked_word(name)), .safe = safe.empty() ? "" : checked_word(safe)};
    if (!actions.empty()) {
        boost::split(topic.actions, actions, boost::is_any_of(","));
    }
    for (std::string& action : topic.actions) {
        const std::string spelling{trimmed(action)};
        action = checked_word(spelling);
        if (short_text_fault(spelling) ||
            topic.spellings.emplace(action, spelling).first->second != spelling) {
            throw InputError("the action " + in_quotes(spelling) +
                             " is too long, or reads the same as another");
        }
    }
    if (!topic.safe.empty() && std::ranges::count(topic.actions, topic.safe) == 0) {
        throw InputError("the safe action, " + in_quotes(safe) + ", must be one of --actions");
    }
    return topic;
}

Request read_request(std::string_view payload, const Topic& topic,
                     const std::vector<std::string>& unit_names) {
    if (const auto object = nlohmann::json::parse(payload, nullptr, false); object.is_object()) {
        return read_json(object, topic, unit_names);
    }
    const std::string spaced = boost::replace_all_copy(std::string{payload}, "\u00a0", " ");
    std::string_view rest = spaced;
    std::string action = take_word(rest);
    const bool names_topic =
        plain_name(action) == topic.name && std::ranges::count(topic.actions, action) == 0;
    Request request = request_for(names_topic ? take_action(rest) : std::move(action), names_topic, topic);
    take(rest, rest.find_first_not_of(word_ends));
    if (!request.fault.empty() || rest.empty()) {
        return request;
    }
    Request timed = request;
    const Schedule schedule = schedule_in(rest);
    const std::string_view first = trimmed(rest.substr(0, rest.find('=')));
    take_turn(timed, !topic.once && may_hide_own_turn(schedule, first, unit_names) ? Schedule{} : schedule,
              unit_names);
    if (request.action == topic.safe) {  // no further words make that fail
        return !topic.once && timed.start_s && may_be_name(first, topic, unit_names) ? timed : request;
    }
    return topic.once || means_schedule(rest, topic, unit_names) ? timed : request;
}

}  // namespace emberline::act
