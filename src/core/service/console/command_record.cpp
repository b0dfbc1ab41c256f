#include "core/service/console/command_record.h"

#include <fmt/core.h>

#include "core/base/short_text.h"
#include "core/service/command/address.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {

constexpr unsigned receipt_bits = 2;
constexpr unsigned moves_bits = 2;
// A sequence that cannot be. What disk format 4 has added follows it, and then the true one.
constexpr std::uint64_t format_4_mark = ticket_max + 1;
constexpr std::uint64_t extras_mark = ticket_max + 2;      // likewise, before that
constexpr std::uint64_t precedence_mark = ticket_max + 3;  // and before that

// Both map "nothing" to 0.
template <typename Value>
void write_optional(BitWriter& out, const std::optional<Value>& value) {
    out.number(value ? static_cast<std::uint64_t>(*value) + 1 : 0);
}

template <typename Value>
std::optional<Value> read_optional(BitReader& in, Value bound) {
    const std::uint64_t value = in.number_up_to(static_cast<std::uint64_t>(bound) + 1);
    return value > 0 ? std::optional{static_cast<Value>(value - 1)} : std::nullopt;
}

template <typename Item>
void write_list(BitWriter& out, const std::optional<std::vector<Item>>& list, unsigned bits) {
    write_optional(out, list ? std::optional{list->size()} : std::nullopt);
    for (const Item item : list.value_or(std::vector<Item>{})) {
        out.bits(static_cast<std::uint64_t>(item), bits);
    }
}

template <typename Item>
std::optional<std::vector<Item>> read_list(BitReader& in, std::size_t count_max, unsigned bits) {
    std::optional<std::vector<Item>> list;
    if (const std::optional<std::size_t> count = read_optional(in, count_max)) {
        std::ranges::generate(list.emplace(*count), [&] { return static_cast<Item>(in.bits(bits)); });
    }
    return list;
}

void write_submission(BitWriter& out, const Submission& submission) {
    out.flag(submission.urgent);
    write_optional(out, submission.expiry ? std::optional{submission.expiry->count()} : std::nullopt);
    write_optional(out, submission.if_quiet_since);
    out.number(submission.targets.size());
    for (const NodeId target : submission.targets) {
        out.bits(static_cast<std::uint64_t>(target), node_bits);
    }
    out.blob(Bytes(submission.retry_key.begin(), submission.retry_key.end()));
    out.blob(submission.payload);
}

Submission read_submission(BitReader& in) {
    Submission submission{.expiry = std::nullopt, .urgent = in.flag()};
    if (const auto expiry = read_optional(in, Duration{expiry_max}.count())) {
        submission.expiry = Duration{*expiry};
    }
    submission.if_quiet_since = read_optional(in, log_index_max);
    submission.targets.resize(in.number_up_to(std::min(units_max, in.bits_left() / node_bits)));
    for (NodeId& target : submission.targets) {
        target = static_cast<NodeId>(in.bits(node_bits));
    }
    const ByteView retry_key = in.blob();
    submission.retry_key.assign(retry_key.begin(), retry_key.end());
    const ByteView payload = in.blob();
    submission.payload.assign(payload.begin(), payload.end());
    return submission;
}

void write_progress(BitWriter& out, const CommandUpdate& progress) {
    out.number(progress.ticket);
    out.number(static_cast<std::uint64_t>(progress.state));
    write_optional(out, progress.index);
    write_optional(out, progress.verdict);
    write_optional(out, progress.cancelled_by);
    for (const Receipt& receipt : progress.receipts) {
        out.bits(static_cast<std::uint64_t>(receipt.state), receipt_bits);
    }
}

CommandUpdate read_progress(BitReader& in, const std::vector<NodeId>& targets) {
    constexpr auto state_max = command_state_names.size() - 1;
    CommandUpdate progress{.ticket = in.number_up_to(ticket_max),
                           .state = static_cast<CommandState>(in.number_up_to(state_max)),
                           .index = read_optional(in, log_index_max),
                           .verdict = read_optional(in, Verdict::forged),
                           .cancelled_by = read_optional(in, ticket_max)};
    for (const NodeId target : targets) {
        progress.receipts.push_back({target, static_cast<ReceiptState>(in.bits(receipt_bits))});
    }
    return progress;
}

// With a signature, and every field that the console may add but `unseen`, which fits beside the marks.
std::size_t body_bytes_at_most(Entry entry) {
    entry.waited_s = waited_unknown;
    entry.long_wait_s = entry.expires_after_s = carried_seconds_max;
    entry.lead = 0;
    entry.retry_tag = packed({});
    if (entry.zone) {
        entry.zone->size = units_max;
    }
    return seal(entry).body.size() + proof_bytes(ProofKind::signature, 0);
}

// Their part of the record ends with the condition's hash.
bool has_spellings(const Submission& submission) {
    return !submission.former_zone.empty() || !submission.former_subject.empty() || submission.quiet_hash;
}

Bytes encode_spellings(const Submission& submission) {
    BitWriter out;
    write_short_text(out, submission.former_zone);
    write_short_text(out, submission.former_subject);
    if (submission.quiet_hash) {
        out.bits(*submission.quiet_hash, hash_bits);
    }
    return std::move(out).take();
}

bool decode_spellings(ByteView bytes, Submission& submission) {
    BitReader in{bytes};
    submission.former_zone = read_short_text(in);
    submission.former_subject = read_short_text(in);
    if (in.bits_left() >= hash_bits) {
        submission.quiet_hash = in.bits(hash_bits);
    }
    return in.ok();
}

// What disk format 3 puts after the names.
bool has_origin(const CommandRecord& record) {
    return record.came_at || record.submission.names_typed != 0 || has_spellings(record.submission);
}

Bytes encode_origin(const CommandRecord& record) {
    BitWriter out;
    write_optional(out, record.came_at);
    out.bits(record.submission.names_typed, hash_bits);
    if (has_spellings(record.submission)) {
        out.raw(encode_spellings(record.submission));
    }
    return std::move(out).take();
}

bool decode_origin(ByteView bytes, CommandRecord& record) {
    BitReader in{bytes};
    record.came_at = read_optional(in, static_cast<Stamp>(log_index_max));
    record.submission.names_typed = in.bits(hash_bits);
    const ByteView spellings = in.rest();
    return in.ok() && (spellings.empty() || decode_spellings(spellings, record.submission));
}

bool has_names(const CommandRecord& record) {
    const Submission& submission = record.submission;
    return !submission.zone.empty() || !submission.subject.empty() || !submission.quiet_zones.empty() ||
           !record.progress.reasons.empty() || has_origin(record);
}

Bytes encode_names(const CommandRecord& record) {
    BitWriter out;
    write_short_text(out, record.submission.zone);
    write_short_text(out, record.submission.subject);
    out.number(record.submission.quiet_zones.size());
    for (const NameCode zone : record.submission.quiet_zones) {
        out.number(zone);
    }
    out.number(record.progress.reasons.size());
    for (const auto& [target, reason] : record.progress.reasons) {
        out.bits(static_cast<std::uint64_t>(target), node_bits);
        write_short_text(out, reason);
    }
    if (has_origin(record)) {
        out.raw(encode_origin(record));
    }
    return std::move(out).take();
}

bool decode_names(ByteView bytes, CommandRecord& record) {
    BitReader in{bytes};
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
    const ByteView origin = in.rest();
    return in.ok() && (origin.empty() || decode_origin(origin, record));
}

// What disk format 2 puts after the fields of format 1, whose receipts have too few bits.
Bytes encode_additions(const CommandRecord& record) {
    BitWriter out;
    out.flag(record.from_format_1);
    out.flag(record.submission.expiry_travels);
    for (const Receipt& receipt : record.progress.receipts) {
        out.number(static_cast<std::uint64_t>(receipt.state));
    }
    out.number(record.progress.overtook.size());
    for (const Ticket ticket : record.progress.overtook) {
        out.number(ticket);
    }
    out.flag(record.submission.first_try);
    out.flag(record.submission.demands_proof);
    write_optional(out, record.progress.proof);
    if (has_names(record)) {
        out.raw(encode_names(record));
    }
    return std::move(out).take();
}

bool decode_additions(ByteView bytes, CommandRecord& record) {
    BitReader in{bytes};
    record.from_format_1 = in.flag();
    record.submission.expiry_travels = in.flag();
    for (Receipt& receipt : record.progress.receipts) {
        receipt.state = static_cast<ReceiptState>(in.number_up_to(receipt_state_names.size() - 1));
    }
    record.progress.overtook.resize(in.number_up_to(overtaken_named_max));
    for (Ticket& ticket : record.progress.overtook) {
        ticket = in.number_up_to(ticket_max);
    }
    record.submission.first_try = in.flag();
    record.submission.demands_proof = in.flag();
    record.progress.proof = read_optional(in, ProofKind::in_pack);
    const ByteView names = in.rest();
    return in.ok() && (names.empty() || decode_names(names, record));
}

// What disk format 5 puts after the extras.
bool has_wording(const Submission& submission) {
    return !submission.listed_zones.empty() || !submission.numbered_units.empty();
}

Bytes encode_wording(const Submission& submission) {
    BitWriter out;
    out.number(submission.listed_zones.size());
    for (const std::string& zone : submission.listed_zones) {
        write_short_text(out, zone);
    }
    write_list(out, std::optional{submission.numbered_units}, node_bits);
    return std::move(out).take();
}

bool decode_wording(ByteView bytes, Submission& submission) {
    BitReader in{bytes};
    submission.listed_zones.resize(in.number_up_to(listed_zones_max));
    std::ranges::generate(submission.listed_zones, [&] { return read_short_text(in); });
    submission.numbered_units = read_list<NodeId>(in, targets_max, node_bits).value_or(std::vector<NodeId>{});
    return in.ok();
}

void set_targets(Entry& entry, const Submission& submission, std::vector<NodeId> targets) {
    entry.targets = std::move(targets);
    if (!entry.by_name) {
        return;
    }
    Wording& wording = entry.wording.emplace(Wording{.zones = submission.listed_zones});
    for (const NodeId target : entry.targets) {
        if (std::ranges::count(submission.numbered_units, target) > 0) {
            wording.numbered.push_back(target);
        } else if (!wording.zones.empty() && submission.named_units &&
                   std::ranges::count(*submission.named_units, target) == 0) {
            wording.members.push_back(target);
        }
    }
    if (wording.zones.empty() || command_body_fault(entry)) {
        return;
    }
    // The targets matter more than the names of their zones, so only those names travel that have room.
    for (std::size_t bytes = body_bytes_at_most(entry); bytes > unmarked_bytes_max && !wording.zones.empty();
         wording.zones.pop_back()) {
        bytes -= wording.zones.back().size();
    }
}

// What disk format 5 keeps, so that a later boot can tell what an urgent command overtakes.
void write_key_date(BitWriter& out, const std::optional<KeyDate>& date) {
    out.flag(date.has_value());
    if (date) {
        out.bits(date->clock, key_clock_bits);
        out.bits(date->ms, key_ms_bits);
    }
}

std::optional<KeyDate> read_key_date(BitReader& in) {
    if (!in.flag()) {
        return std::nullopt;
    }
    return KeyDate{static_cast<std::uint32_t>(in.bits(key_clock_bits)), in.bits(key_ms_bits)};
}

Bytes encode_precedence(const CommandRecord& record) {
    BitWriter out;
    out.number(static_cast<std::uint64_t>(record.claim));
    out.flag(record.has_latecomers);
    out.flag(record.was_offered);
    out.flag(record.progress.is_partial);
    out.number(record.ended_at);
    write_list(out, std::optional{record.submission.addressees}, node_bits);
    write_list(out, std::optional{record.submission.bystanders}, node_bits);
    out.flag(record.submission.ends_protection);
    write_optional(out, record.taken_by);
    write_list(out, std::optional{record.adopted_marks}, retry_tag_bits_max);
    write_key_date(out, record.submission.key_date);
    out.bits(static_cast<std::uint64_t>(record.submission.moves), moves_bits);
    out.flag(record.submission.may_move_both);
    return std::move(out).take();
}

bool decode_precedence(ByteView bytes, CommandRecord& record) {
    BitReader in{bytes};
    record.claim = static_cast<Claim>(in.number_up_to(static_cast<std::uint64_t>(Claim::logged)));
    record.has_latecomers = in.flag();
    record.was_offered = in.flag();
    record.progress.is_partial = in.flag();
    record.ended_at = in.number_up_to(ticket_max);
    for (std::vector<NodeId>* units : {&record.submission.addressees, &record.submission.bystanders}) {
        *units = read_list<NodeId>(in, units_max, node_bits).value_or(std::vector<NodeId>{});
    }
    record.submission.ends_protection = in.flag();
    record.taken_by = read_optional(in, static_cast<Stamp>(log_index_max));
    record.adopted_marks =
        read_list<RetryTag>(in, passed_marks_max, retry_tag_bits_max).value_or(std::vector<RetryTag>{});
    record.submission.key_date = read_key_date(in);
    if (in.bits_left() >= moves_bits) {
        record.submission.moves = static_cast<Moves>(in.bits(moves_bits));
        record.submission.may_move_both = in.bits_left() > 0 && in.flag();
    }
    return in.ok();
}

}  // namespace

std::string command_key(Ticket ticket) {
    return fmt::format("{}{}", command_key_prefix, ticket);
}

Bytes encode_extras(const Submission& submission) {
    BitWriter out;
    out.bits(submission.names_typed, hash_bits);
    out.flag(submission.by_name);
    out.number(submission.roster_number);
    write_list(out, submission.named_units, node_bits);
    write_list(out, submission.passed_marks, retry_tag_bits_max);
    if (has_wording(submission)) {
        out.raw(encode_wording(submission));
    }
    return std::move(out).take();
}

bool decode_extras(ByteView bytes, Submission& submission) {
    BitReader in{bytes};
    submission.names_typed = in.bits(hash_bits);
    submission.by_name = in.flag();
    submission.roster_number =
        static_cast<AdminNumber>(in.number_up_to(std::numeric_limits<AdminNumber>::max()));
    submission.named_units = read_list<NodeId>(in, targets_max, node_bits);
    submission.passed_marks = read_list<RetryTag>(in, passed_marks_max, retry_tag_bits_max);
    if (const ByteView wording = in.rest(); !wording.empty() && !decode_wording(wording, submission)) {
        return false;
    }
    const bool can_overtake = submission.urgent && (!submission.targets.empty() || !submission.zone.empty());
    return in.ok() && (can_overtake || !submission.passed_marks || submission.passed_marks->empty());
}

Bytes encode_passed(const Submission& submission) {
    BitWriter out;
    write_key_date(out, submission.key_date);
    out.blob(encode_extras(submission));
    return std::move(out).take();
}

bool decode_passed(ByteView bytes, Submission& submission) {
    BitReader in{bytes};
    submission.key_date = read_key_date(in);
    const ByteView extras = in.blob();
    return in.ok() && decode_extras(extras, submission);
}

Bytes encode_command(const CommandRecord& record) {
    BitWriter out;
    if (!record.submission.targets.empty()) {
        out.number(precedence_mark);
        out.blob(encode_precedence(record));
    }
    if (record.submission.named_units || record.submission.passed_marks || has_wording(record.submission)) {
        out.number(extras_mark);
        out.blob(encode_extras(record.submission));
    }
    out.number(format_4_mark);
    for (const bool flag : {record.is_judged, record.progress.is_repeat, record.submission.has_unknown_wait,
                            record.submission.by_name, record.seems_new}) {
        out.flag(flag);
    }
    out.number(record.submission.roster_number);
    out.number(record.sequence);
    write_submission(out, record.submission);
    write_progress(out, record.progress);
    out.flag(record.id.has_value());
    if (record.id) {
        write_command_id(out, *record.id, console_stamp_order);
    }
    out.raw(encode_additions(record));
    return std::move(out).take();
}

std::optional<CommandRecord> decode_command(ByteView bytes) {
    BitReader in{bytes};
    std::array<bool, 5> flags{};
    AdminNumber roster_number = 0;
    const auto part_after = [&](std::uint64_t mark) {
        return BitReader{in}.number() == mark && in.number() == mark ? in.blob() : ByteView{};
    };
    const ByteView precedence = part_after(precedence_mark);
    const ByteView extras = part_after(extras_mark);
    const bool is_of_format_4 = BitReader{in}.number() == format_4_mark;
    if (is_of_format_4) {
        std::ignore = in.number();
        std::ranges::generate(flags, [&] { return in.flag(); });
        roster_number = static_cast<AdminNumber>(in.number_up_to(std::numeric_limits<AdminNumber>::max()));
    }
    CommandRecord record{.sequence = in.number_up_to(ticket_max), .submission = read_submission(in)};
    record.progress = read_progress(in, record.submission.targets);
    std::tie(record.is_judged, record.progress.is_repeat, record.submission.has_unknown_wait,
             record.submission.by_name, record.seems_new) = std::tuple_cat(flags);
    record.is_judged = is_of_format_4 ? record.is_judged : record.progress.index.has_value();
    record.submission.roster_number = roster_number;
    if (in.flag()) {
        record.id = read_command_id(in, console_stamp_order);
        record.progress.stamp = record.id->stamp;
    }
    const ByteView additions = in.rest();
    record.from_format_1 = additions.empty();
    if (!record.from_format_1 && !decode_additions(additions, record)) {
        return std::nullopt;
    }
    if ((!extras.empty() && !decode_extras(extras, record.submission)) ||
        (!precedence.empty() && !decode_precedence(precedence, record))) {
        return std::nullopt;
    }
    const CommandState state = record.progress.state;
    if (!in.ok() || submission_fault(record.submission) || state == CommandState::saving ||
        (state == CommandState::pending && !record.id)) {
        return std::nullopt;
    }
    return record;
}

Entry entry_of(const Submission& submission) {
    Entry entry{.payload = submission.payload,
                .subject = submission.subject,
                .if_quiet_since = submission.if_quiet_since,
                .quiet_zones = submission.quiet_zones};
    if (submission.by_name && submission.zone.empty() && !submission.targets.empty()) {
        entry.by_name = true;
        entry.roster_number = submission.roster_number;
    }
    if (submission.zone.empty()) {
        set_targets(entry, submission, submission.targets);
    } else {
        entry.zone = ZoneAddress{submission.zone, static_cast<std::uint16_t>(submission.targets.size())};
    }
    return entry;
}

Entry entry_of(const CommandRecord& record) {
    Entry entry = entry_of(record.submission);
    if (entry.zone) {
        std::ranges::set_difference(record.submission.targets, remaining_targets(record),
                                    std::back_inserter(entry.zone->except));
    } else {
        set_targets(entry, record.submission, remaining_targets(record));
    }
    return entry;
}

std::vector<NodeId> remaining_targets(const CommandRecord& record) {
    std::vector<NodeId> targets;
    for (const Receipt& receipt : record.progress.receipts) {
        if (receipt.state != ReceiptState::cancelled) {
            targets.push_back(receipt.target);
        }
    }
    return targets;
}

std::size_t exceptions_max(const Submission& submission) {
    const std::size_t taken = body_bytes_at_most(entry_of(submission)) + 1;  // their count grows too
    return std::min(zone_exceptions_max,
                    (unmarked_bytes_max - std::min(taken, unmarked_bytes_max)) / sizeof(NodeId));
}

std::optional<std::string> submission_fault(const Submission& submission) {
    if (submission.retry_key.size() > retry_key_bytes_max) {
        return fmt::format("a retry key is {} bytes at most", retry_key_bytes_max);
    }
    if (submission.expiry && (*submission.expiry <= Duration::zero() || *submission.expiry > expiry_max)) {
        return "an expiry is above zero and a year at most";
    }
    if (submission.quiet_hash && !submission.if_quiet_since) {
        return "a condition's hash needs its index";
    }
    const Entry entry = entry_of(submission);
    if (std::optional<std::string> fault = command_body_fault(entry)) {
        return fault;
    }
    // Only the zones of many targets, which a condition names, can outgrow the room beside the payload.
    const std::size_t names = submission.zone.size() + submission.subject.size();
    const std::size_t fields = body_bytes_at_most(entry) - entry.payload.size();
    if (const std::size_t room = std::min(command_bytes_max - names, unmarked_bytes_max - fields);
        entry.payload.size() > room) {
        return fmt::format("with these targets, this subject or condition, a command is {} bytes at most",
                           room);
    }
    return std::nullopt;
}

}  // namespace emberline
