#include "daemon/words/instruction.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "table/text.h"

namespace emberline {
namespace {

using namespace std::string_view_literals;
using nlohmann::json;

constexpr std::string_view blanks = " \t\r\n\0"sv;
constexpr std::string_view punctuation = ".,;!";
constexpr std::string_view digits = "0123456789";
constexpr std::string_view remark_mark = ":";

// The words of a text, without the punctuation that ends them. A colon is a word of its own, but in "12:30".
class Words {
public:
    explicit Words(ByteView payload)
        : text_(boost::replace_all_copy(std::string{payload.begin(), payload.end()}, "\u00a0", " ")) {}

    // Empty at the end.
    std::string next() {
        std::string word;
        while (word.empty() && place_ < text_.size()) {
            if (is_remark_mark(place_)) {
                ++place_;
                return std::string{remark_mark};
            }
            const std::size_t first = place_;
            while (place_ < text_.size() && !is_one_of(blanks, place_) && !is_remark_mark(place_)) {
                ++place_;
            }
            word = text_.substr(first, place_ - first);
            word.erase(word.find_last_not_of(punctuation) + 1);
            place_ += is_one_of(blanks, place_) ? 1U : 0U;
        }
        return word;
    }
    [[nodiscard]] bool is_at_end() const { return place_ >= text_.size(); }

private:
    [[nodiscard]] bool is_one_of(std::string_view letters, std::size_t place) const {
        return place < text_.size() && letters.find(text_[place]) != std::string_view::npos;
    }
    [[nodiscard]] bool is_remark_mark(std::size_t place) const {
        return is_one_of(remark_mark, place) &&
               !(is_one_of(digits, place - 1) && is_one_of(digits, place + 1));
    }

    std::string text_;
    std::size_t place_ = 0;
};

// A plain name has no dash at its start, but a number must keep its sign.
std::string plain_action(std::string_view typed) {
    constexpr std::array dashes{"-"sv, "\ufe63"sv, "\uff0d"sv};  // all that fold to the first
    const std::string plain = plain_name(typed);
    const std::size_t figure = plain.find_first_not_of(".,");
    const bool is_negative =
        std::ranges::any_of(dashes,
                            [&](std::string_view dash) { return trimmed(typed).starts_with(dash); }) &&
        figure != std::string::npos && figure == plain.find_first_of(digits);
    return is_negative ? "-" + plain : plain;
}

std::string topic_of_action(std::string_view action) {
    if (action == "open" || action == "close") {
        return std::string{gate_topic};
    }
    return std::string{action == "sound" || action == "stop" ? siren_topic : ""};
}

bool is_one_word(std::string_view plain) {
    return !plain.empty() && !short_text_fault(plain) && plain.find_first_of(":={\"") == std::string::npos;
}

// Not an object unless all of the payload is one.
json object_in(ByteView payload, std::string& repeated_name) {
    std::vector<std::set<std::string>> names;  // of the objects that are open
    const auto note = [&](int /*depth*/, json::parse_event_t event, const json& name) {
        if (event == json::parse_event_t::object_start) {
            names.emplace_back();
        } else if (event == json::parse_event_t::object_end) {
            names.pop_back();
        } else if (event == json::parse_event_t::key && !names.back().insert(name).second) {
            repeated_name = name.dump();
        }
        return true;
    };
    return json::parse(payload.begin(), payload.end(), note, false);
}

// Many serializers write a field that is not set as null.
std::string text_of(const json& object, const char* name) {
    const json value = object.value(name, json{});
    if (!value.is_string() && !value.is_null()) {
        throw InputError(fmt::format("its {} is no string", name));
    }
    return value.is_null() ? "" : value.get<std::string>();
}

void set_action(Instruction& instruction, std::string_view typed) {
    const std::string action = plain_action(typed);
    if (action.empty() || short_text_fault(action)) {
        throw InputError("an action is one word of up to 32 bytes, unlike " + in_quotes(typed));
    }
    instruction.action = action;
}

void add_start(Instruction& instruction, std::string_view unit, std::optional<double> start_s) {
    const std::string name = plain_name(unit);
    if (name.empty() || !start_s || std::signbit(*start_s)) {
        throw InputError(fmt::format("a start time is a unit and a number of seconds, unlike that for {}",
                                     in_quotes(unit)));
    }
    if (!instruction.start_s.emplace(name, *start_s).second) {
        throw InputError(fmt::format("it gives {} two start times", in_quotes(unit)));
    }
}

void read_object(Instruction& instruction, const json& object) {
    if (const std::string named = text_of(object, "topic");
        !named.empty() && topic_of_word(named) != instruction.topic) {
        throw InputError("it names the topic " + in_quotes(named));
    }
    if (const std::string action = text_of(object, "action"); !action.empty()) {
        set_action(instruction, action);
    }
    const json start = object.value("start_s", json{});
    if (start.is_null()) {
        return;
    }
    const json starts =
        start.is_object() && !start.empty() ? start : json::object({{all_other_units, start}});
    for (const auto& [unit, start_s] : starts.items()) {
        add_start(instruction, unit, start_s.is_number() ? std::optional<double>{start_s} : std::nullopt);
    }
}

void read_text(Instruction& instruction, Words words) {
    std::string word = words.next();
    if (topic_of_word(word) == instruction.topic) {
        word = words.next();
        word = word == remark_mark ? words.next() : word;
    }
    if (word.empty() || word == remark_mark || word.find('=') != std::string::npos) {
        throw InputError("it has no action");
    }
    set_action(instruction, word);
    for (word = words.next(); !word.empty() && word != remark_mark; word = words.next()) {
        const std::size_t sign = word.find('=');
        if (sign == std::string::npos) {
            throw InputError(fmt::format("{} follows the action {}, and is no UNIT=SECONDS", in_quotes(word),
                                         in_quotes(instruction.action)));
        }
        const std::string_view time = std::string_view{word}.substr(sign + 1);
        const bool is_in_figures = time.find_first_not_of("0123456789.") == std::string_view::npos;
        add_start(instruction, word.substr(0, sign),
                  is_in_figures ? parse_number<double>(time) : std::nullopt);
    }
}

// Other words may follow the action, and a unit's name may be several.
void read_loose_text(Instruction& instruction, Words words) {
    while (plain_action(words.next()) != instruction.action && !words.is_at_end()) {
    }
    std::string unit;
    for (std::string word = words.next(); !word.empty(); word = words.next()) {
        const std::size_t sign = word.find('=');
        unit += " " + word.substr(0, sign);
        if (sign != std::string::npos) {
            add_start(instruction, std::exchange(unit, ""), parse_number<double>(word.substr(sign + 1)));
        }
    }
}

}  // namespace

Instruction read_loosely(ByteView payload, std::string_view topic) {
    Instruction instruction = read_instruction(payload, topic);
    if (std::string ignored;
        instruction.fault.empty() || instruction.action.empty() || object_in(payload, ignored).is_object()) {
        return instruction;
    }
    instruction.fault.clear();
    try {
        read_loose_text(instruction, Words{payload});
    } catch (const InputError&) {
        instruction.start_s.clear();
    }
    return instruction;
}

std::string read_topic(std::string_view word) {
    std::string topic = topic_of_word(word);
    if (!is_one_word(topic)) {
        throw InputError("a topic is one word of up to 32 bytes, unlike " + in_quotes(word));
    }
    return topic;
}

std::string topic_in(ByteView payload, const std::function<bool(const std::string&)>& is_at_a_target) {
    std::string ignored;
    if (const json object = object_in(payload, ignored); object.is_object()) {
        const auto plain = [&](const char* name) {
            const json value = object.value(name, json{});
            return value.is_string() ? topic_of_word(value.get<std::string>()) : "";
        };
        const std::string named = plain("topic");
        return is_one_word(named) ? named : topic_of_action(plain("action"));
    }
    const std::string first = topic_of_word(Words{payload}.next());
    return is_one_word(first) && topic_of_action(first).empty() && is_at_a_target(first)
               ? first
               : topic_of_action(first);
}

Instruction read_instruction(ByteView payload, std::string_view topic) {
    Instruction instruction{.topic = std::string{topic}};
    if (topic.empty() || topic == message_topic) {
        return instruction;
    }
    try {
        std::string repeated_name;
        if (const json object = object_in(payload, repeated_name); !object.is_object()) {
            read_text(instruction, Words{payload});
        } else if (repeated_name.empty()) {
            read_object(instruction, object);
        } else {
            throw InputError(fmt::format("it has the field {} twice", printable(repeated_name)));
        }
    } catch (const InputError& error) {
        instruction.start_s.clear();
        instruction.fault = error.what();
    }
    return instruction;
}

bool is_usually_safe(std::string_view action) {
    return action == "close" || action == "stop";
}

Instruction instruction_of(const Entry& entry) {
    const auto read = [&](const std::string& topic) {
        const Instruction strict = read_instruction(entry.payload, topic);
        return !strict.fault.empty() && is_usually_safe(strict.action) ? read_loosely(entry.payload, topic)
                                                                       : strict;
    };
    if (entry.span || (entry.targets.empty() && !entry.zone)) {
        return read(entry.topic);
    }
    // Its readers must agree, and a relay knows no kind but its own.
    const auto reads_as_one = [&](const std::string& topic) {
        return topic == gate_topic || topic == siren_topic ||
               read_instruction(entry.payload, topic).fault.empty();
    };
    return read(topic_in(entry.payload, reads_as_one));
}

std::optional<double> start_for(const Instruction& instruction, NodeId id, std::string_view name) {
    std::set<std::string> own{std::to_string(fmt::underlying(id)), plain_name(name)};
    std::erase_if(own, [&](const std::string& each) { return !instruction.start_s.contains(each); });
    const auto start = instruction.start_s.find(own.empty() ? std::string{all_other_units} : *own.begin());
    return own.size() > 1 || start == instruction.start_s.end() ? std::nullopt : std::optional{start->second};
}

}  // namespace emberline
