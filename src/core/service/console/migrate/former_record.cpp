// Each of the formats 2 to 5 added parts before or after the fields of the one before it.
#include "core/service/console/migrate/former_record.h"

#include <ranges>

#include "core/base/short_text.h"
#include "core/disk/records.h"
#include "core/entry/address.h"
#include "core/entry/command_body.h"
#include "core/entry/try_tag.h"
#include "core/replica/log/stored_entry.h"

namespace emberline {

namespace {

constexpr std::array unused_prefixes{"console/keys/", "console/logged/", "console/overtaken/",
                                     "order/go-on-",  "order/dead-end",  "authority/history"};

// Sequences that cannot be. Each stands before a part of its format.
constexpr std::uint64_t format_4_mark = ticket_max + 1;
constexpr std::uint64_t extras_mark = ticket_max + 2;
constexpr std::uint64_t format_5_mark = ticket_max + 3;

// The sixth was "cancelled": an urgent command had taken all its targets.
constexpr std::array former_states{CommandState::saving,   CommandState::queued,  CommandState::pending,
                                   CommandState::accepted, CommandState::expired, CommandState::expired,
                                   CommandState::in_doubt, CommandState::unsent};

// "Nothing" is 0.
template <typename Value>
std::optional<Value> read_optional(BitReader& in, Value bound) {
    const std::uint64_t value = in.number_up_to(static_cast<std::uint64_t>(bound) + 1);
    return value > 0 ? std::optional{static_cast<Value>(value - 1)} : std::nullopt;
}

template <typename Item>
std::optional<std::vector<Item>> read_list(BitReader& in, unsigned bits) {
    std::optional<std::vector<Item>> list;
    if (const std::optional<std::size_t> count = read_optional(in, in.bits_left() / bits)) {
        std::ranges::generate(list.emplace(*count), [&] { return static_cast<Item>(in.bits(bits)); });
    }
    return list;
}

// A part fills the rest of the one before it, and is left out if it has nothing to say.
bool enter_part(BitReader& in) {
    const ByteView rest = in.rest();
    if (in.ok() && !rest.empty()) {
        in = BitReader{rest};
    }
    return in.ok() && !rest.empty();
}

Submission read_words(BitReader& in) {
    Submission submission{.expiry = std::nullopt, .urgent = in.flag()};
    if (const auto expiry = read_optional(in, Duration{expiry_max}.count())) {
        submission.expiry = Duration{*expiry};
    }
    submission.if_quiet_since = read_optional(in, log_index_max);
    submission.targets.resize(in.number_up_to(std::min(units_max, in.bits_left() / node_bits)));
    std::ranges::generate(submission.targets, [&] { return static_cast<NodeId>(in.bits(node_bits)); });
    const ByteView retry_key = in.blob();
    submission.retry_key.assign(retry_key.begin(), retry_key.end());
    const ByteView payload = in.blob();
    submission.payload.assign(payload.begin(), payload.end());
    return submission;
}

void read_names(BitReader& in, CommandRecord& record) {
    record.submission.zone = read_short_text(in);
    record.submission.subject = read_short_text(in);
    record.submission.quiet_zones.resize(in.number_up_to(quiet_zones_max));
    for (NameCode& zone : record.submission.quiet_zones) {
        zone = static_cast<NameCode>(in.number_up_to(std::numeric_limits<NameCode>::max()));
    }
    for (std::uint64_t left = in.number_up_to(record.submission.targets.size()); left > 0; --left) {
        const auto target = static_cast<NodeId>(in.bits(node_bits));
        record.progress.reasons[target] = read_short_text(in);
    }
}

void read_format_1(BitReader& in, CommandRecord& record) {
    constexpr unsigned receipt_bits = 2;
    record.sequence = in.number_up_to(ticket_max);
    record.submission = read_words(in);
    record.progress = {.ticket = in.number_up_to(ticket_max),
                       .state = former_states.at(in.number_up_to(former_states.size() - 1)),
                       .index = read_optional(in, log_index_max),
                       .verdict = read_optional(in, Verdict::forged)};
    std::ignore = in.number();  // the urgent command that overtook it
    for (const NodeId target : record.submission.targets) {
        record.progress.receipts.push_back({target, static_cast<ReceiptState>(in.bits(receipt_bits))});
    }
    if (in.flag()) {
        code_command_id(in, record.id.emplace(), console_stamp_order);
    }
}

void read_formats_2_and_3(BitReader& in, CommandRecord& record) {
    Submission& submission = record.submission;
    record.predates_tags = in.flag();
    submission.expiry_travels = in.flag();
    for (Receipt& receipt : record.progress.receipts) {
        receipt.state = static_cast<ReceiptState>(in.number_up_to(receipt_state_names.size() - 1));
    }
    for (std::uint64_t overtaken = in.number_up_to(in.bits_left()); overtaken > 0; --overtaken) {
        std::ignore = in.number();
    }
    submission.first_try = in.flag();
    submission.demands_proof = in.flag();
    record.progress.proof = read_optional(in, ProofKind::in_pack);
    if (enter_part(in)) {
        read_names(in, record);
    }
    if (enter_part(in)) {
        record.saved_start = read_optional(in, static_cast<Stamp>(log_index_max));
        submission.names_typed = in.bits(hash_bits);
    }
    if (enter_part(in)) {
        std::ignore = read_short_text(in);  // its zone, as it was spelled then
        submission.former_subject = read_short_text(in);
        submission.quiet_hash =
            in.bits_left() >= hash_bits ? std::optional{in.bits(hash_bits)} : std::nullopt;
    }
}

bool read_extras(BitReader in, Submission& submission) {
    submission.names_typed = in.bits(hash_bits);
    submission.by_name = in.flag();
    std::ignore = in.number();  // the roster's number again
    submission.named_units = read_list<NodeId>(in, node_bits);
    submission.is_passed = read_list<RetryTag>(in, retry_tag_bits_max).has_value();
    if (enter_part(in)) {
        submission.listed_zones.resize(in.number_up_to(listed_zones_max));
        std::ranges::generate(submission.listed_zones, [&] { return read_short_text(in); });
        submission.numbered_units = read_list<NodeId>(in, node_bits).value_or(std::vector<NodeId>{});
    }
    return in.ok();
}

// The rest of that part said what an urgent command would overtake.
bool was_offered(BitReader in) {
    std::ignore = in.number();
    std::ignore = in.flag();
    return in.flag();
}

std::optional<CommandRecord> decode_former_command(ByteView bytes) {
    BitReader in{bytes};
    const auto skip_mark = [&](std::uint64_t mark) {
        return BitReader{in}.number() == mark && in.number() == mark;
    };
    CommandRecord record{.predates_spans = true};
    record.was_offered = skip_mark(format_5_mark) && was_offered(BitReader{in.blob()});
    const ByteView extras = skip_mark(extras_mark) ? in.blob() : ByteView{};
    const bool has_format_4 = skip_mark(format_4_mark);
    std::array<bool, 5> flags{};
    std::ranges::generate(flags, [&] { return has_format_4 && in.flag(); });
    const std::uint64_t roster_number =
        has_format_4 ? in.number_up_to(std::numeric_limits<AdminNumber>::max()) : 0;
    read_format_1(in, record);
    Submission& submission = record.submission;
    submission.roster_number = static_cast<AdminNumber>(roster_number);
    std::tie(record.is_judged, record.progress.is_repeat, submission.has_unknown_wait, submission.by_name,
             record.seems_new) = std::tuple_cat(flags);
    if (enter_part(in)) {
        read_formats_2_and_3(in, record);
    }
    if (!has_format_4) {
        record.predates_tags = true;
        record.is_judged = record.progress.index.has_value();
    }
    // The log has no span of an urgent command that passed it, so it ends with the restart, as it did then.
    const bool has_lost_a_target =
        std::ranges::count(record.progress.receipts, ReceiptState::cancelled, &Receipt::state) > 0;
    if (!is_settled(record.progress.state) && !submission.targets.empty() &&
        (!submission.urgent || has_lost_a_target)) {
        submission.expiry = submission.expiry.value_or(expiry_default);
    }
    const bool is_whole = in.ok() && (extras.empty() || read_extras(BitReader{extras}, submission));
    return is_whole ? std::optional{std::move(record)} : std::nullopt;
}

}  // namespace

Recovered upgrade_records(Recovered found, NodeId self,
                          const std::function<std::string(const Submission&)>& topic_of) {
    for (auto& [key, bytes] : found.records) {
        if (auto command =
                key.starts_with(command_key_prefix) ? decode_former_command(bytes) : std::nullopt) {
            if (Submission& submission = command->submission; !submission.targets.empty()) {
                submission.topic = topic_of(submission);
                // It has no span to speak of, so only this keeps the queue's order.
                submission.giver = giver_of(static_cast<std::uint64_t>(self), command->sequence, false);
            }
            bytes = encode_command(*command);
            found.upgraded.push_back(key);
        }
    }
    for (const char* prefix : unused_prefixes) {
        const auto [first, past] = records_under(found.records, prefix);
        std::transform(first, past, std::back_inserter(found.upgraded),
                       [](const auto& record) { return record.first; });
        found.records.erase(first, past);
    }
    return found;
}

bool ends_with_former_entry(const OwnLog& log) {
    constexpr LogIndex looks_max = 256;
    const LogIndex last = log.state.judged.index;
    const LogIndex before = std::max({log.inherited, log.state.base.index, last - std::min(last, looks_max)});
    for (LogIndex index = last; index > before; --index) {
        const std::optional<StoredEntry> stored = log.read(index);
        if (const Entry entry = stored ? open_entry(index, *stored) : Entry{};
            entry.zone || !entry.targets.empty()) {
            return !entry.span;
        }
    }
    return false;
}

bool may_undo_former_entry(const CommandRecord& command, NodeId self, const OwnLog& log) {
    const std::vector<NodeId>& targets = command.submission.targets;
    const auto is_older = [&](LogIndex index) {
        const std::optional<StoredEntry> stored = log.read(index);
        return stored && stored->stamp <= command.saved_start;
    };
    const auto all = std::views::iota(log.inherited + 1, std::max(log.inherited, log.state.judged.index) + 1);
    for (auto next = std::ranges::partition_point(all, is_older); next != all.end() && !targets.empty();
         ++next) {
        const std::optional<StoredEntry> stored = log.read(*next);
        const Entry entry = stored ? open_entry(*next, *stored) : Entry{};
        if (!stored || entry.span) {
            return !stored;  // the upgrade lies behind
        }
        const std::vector<NodeId> reached = entry.zone ? log.members(entry) : entry.targets;
        if (entry.console != self && std::ranges::find_first_of(reached, targets) != reached.end()) {
            return true;
        }
    }
    return false;
}

}  // namespace emberline
