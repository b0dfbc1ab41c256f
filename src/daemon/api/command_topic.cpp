#include "daemon/api/command_topic.h"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <utility>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::string_view no_topic = "none";

std::set<NodeId> units_of(const Submission& submission, const RosterLog& roster) {
    const std::vector<NodeId> units =
        submission.zone.empty() ? submission.targets : roster.members(plain_name(submission.zone));
    return {units.begin(), units.end()};
}

std::string kind_of(NodeId unit, const RosterLog& roster) {
    return roster.directory().label_of(unit).kind;
}

void check_named(NodeId unit, std::string_view topic, bool has_the_topic, const RosterLog& roster,
                 bool is_roster_whole) {
    const std::string name = printable(roster.directory().name_of(unit));
    if (roster.holder(unit).is_retired) {
        throw InputError(name + " is retired");
    }
    if (is_roster_whole && !roster.lists(unit)) {
        throw InputError(fmt::format("this console's roster has no unit {}", fmt::underlying(unit)));
    }
    if (!has_the_topic) {
        throw InputError(fmt::format("this command is for the topic {}, and the kind of {} is {}",
                                     in_quotes(topic), name, in_quotes(kind_of(unit, roster))));
    }
}

void check_starts(const Instruction& instruction, const std::set<NodeId>& units, const RosterLog& roster) {
    std::map<std::string, double> unused = instruction.start_s;
    unused.erase(std::string{all_other_units});
    for (auto unit = units.begin(); unit != units.end() && !instruction.start_s.empty(); ++unit) {
        const std::string name = roster.directory().label_of(*unit).name;
        if (unused.erase(std::to_string(fmt::underlying(*unit))) + unused.erase(plain_name(name)) > 1) {
            throw InputError(fmt::format("this command gives {} two start times", in_quotes(name)));
        }
    }
    if (!unused.empty()) {
        throw InputError(fmt::format("this command has a start time for {}, which is none of its targets",
                                     in_quotes(unused.begin()->first)));
    }
}

}  // namespace

std::string topic_of(const Submission& submission, const std::optional<std::string>& named,
                     const RosterLog& roster) {
    const bool has_targets = !submission.targets.empty() || !submission.zone.empty();
    if (named ? plain_name(*named) == no_topic : !has_targets) {
        return "";
    }
    if (!has_targets && submission.address_fault.empty()) {
        throw InputError(named == message_topic ? "this mesh has no other console"
                                                : "only a command with targets has a topic");
    }
    // A roster need not give its consoles a kind.
    const auto is_at_a_target = [&](const std::string& topic) {
        return std::ranges::any_of(units_of(submission, roster), [&](NodeId unit) {
            return (topic == message_topic ? member_owes_report : has_topic)(kind_of(unit, roster), topic);
        });
    };
    return named ? read_topic(*named) : topic_in(submission.payload, is_at_a_target);
}

void bind_names_in_starts(Submission& submission, const RosterLog& roster) {
    const Instruction instruction = read_instruction(submission.payload, submission.topic);
    for (const NodeId unit :
         instruction.start_s.empty() ? std::set<NodeId>{} : units_of(submission, roster)) {
        if (!instruction.start_s.contains(plain_name(roster.directory().label_of(unit).name))) {
            continue;
        }
        if (!std::exchange(submission.by_name, true)) {
            submission.numbered_units = submission.targets;
            std::ranges::sort(submission.numbered_units);
        }
        submission.keeps_roster_number = true;
        std::erase(submission.numbered_units, unit);
        if (std::optional<std::vector<NodeId>>& named = submission.named_units;
            named && std::ranges::count(*named, unit) == 0) {
            named->insert(std::ranges::lower_bound(*named, unit), unit);
        }
    }
}

std::string checksum_of(const std::set<NodeId>& units) {
    std::string text;
    for (const NodeId unit : units) {
        text += fmt::format("{}{}", text.empty() ? "" : ",", fmt::underlying(unit));
    }
    boost::crc_32_type sum;
    sum.process_bytes(text.data(), text.size());
    return fmt::format("crc32:{:08x}", sum.checksum());
}

void check_targets(const Submission& submission, std::string_view topic,
                   const std::optional<std::string>& expected, const RosterLog& roster, bool is_roster_whole,
                   const std::set<NodeId>& consoles) {
    const Instruction instruction = read_instruction(submission.payload, topic);
    if (!instruction.fault.empty()) {
        throw InputError(fmt::format(
            "this is no command for the topic {}: {}. Put a remark after a colon, or give the topic none to "
            "send it as plain text",
            in_quotes(topic), instruction.fault));
    }
    if (topic == message_topic &&
        plain_name(std::string{submission.payload.begin(), submission.payload.end()}).empty()) {
        throw InputError("this message is blank");
    }
    // Whatever its kind, a console shows messages, and a unit may still hold the step that is called off.
    const auto has_the_topic = [&](NodeId unit) {
        return member_owes_report(kind_of(unit, roster), topic) || instruction.action == call_off_action ||
               (topic == message_topic && consoles.contains(unit));
    };
    for (const NodeId unit : submission.named_units.value_or(submission.targets)) {
        check_named(unit, topic, has_the_topic(unit), roster, is_roster_whole);
    }
    const std::set<NodeId> units = units_of(submission, roster);
    std::set<NodeId> acting = units;
    std::erase_if(acting, std::not_fn(has_the_topic));
    if (expected && checksum_of(acting) != *expected) {
        throw InputError("the roster has changed, so this command would go to other units than were shown");
    }
    if (acting.empty() && !units.empty()) {
        throw InputError(
            fmt::format("this command is for the topic {}, and no unit of that zone has it in its kind",
                        in_quotes(topic)));
    }
    check_starts(instruction, units, roster);
}

}  // namespace emberline
