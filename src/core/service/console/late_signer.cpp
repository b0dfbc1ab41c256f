#include "core/service/console/late_signer.h"

#include <fmt/format.h>

#include <ranges>

#include "core/disk/records.h"
#include "core/entry/command_body.h"
#include "core/port/crypto.h"
#include "core/service/console/tagging.h"
#include "core/service/proof/proof.h"

namespace emberline {

namespace {

constexpr const char* runs_key = "proof/own-runs";
constexpr std::string_view account_prefix = "proof/signed/";
constexpr std::size_t runs_max = 256;  // only a forgery or a restored disk ends one; the oldest is forgotten
// Having an expiry, it is not sent by a later boot, which makes its own.
constexpr Duration signature_expiry = std::chrono::hours{1};
// Others wait behind those that are stamped. With several, the rest still follow at a good pace.
constexpr std::size_t under_way_max = 3;

bool is_in_book(const Entry& entry, const CommandBook& book) {
    return std::ranges::any_of(book.find_stamped(entry.stamp), [&](const BookedCommand* command) {
        const Submission& given = command->submission;
        const bool keeps_expiry =
            !given.expiry_travels || !given.expiry ||
            (entry.expires_after_s && std::chrono::seconds{*entry.expires_after_s} <= *given.expiry);
        return keeps_expiry && has_content_of(given, entry);
    });
}

}  // namespace

LateSigner::LateSigner(Host host, const Records& records) : host_(host) {
    if (const auto record = records.find(runs_key); record != records.end()) {
        BitReader in{record->second};
        is_run_open_ = in.flag();
        for (std::uint64_t left = in.number_up_to(runs_max); left > 0; --left) {
            const LogIndex first = in.number_up_to(log_index_max);
            runs_[first] = in.number_up_to(log_index_max);
        }
        if (!in.ok()) {
            runs_.clear();
        }
    }
    for (const auto& [key, bytes] : records_under(records, account_prefix)) {
        BitReader in{bytes};
        const auto unit = static_cast<NodeId>(in.bits(node_bits));
        accounts_[unit] = {in.number_up_to(log_index_max), in.number_up_to(log_index_max)};
    }
}

void LateSigner::on_prefix(LogIndex index, const StoredEntry& stored, const CommandBook& book) {
    const NodeConfig& config = host_.config;
    const bool may_be_order = may_hold_admin_record(stored.body);
    has_new_orders_ = has_new_orders_ || may_be_order;
    if (stored.console != config.id || index <= config.inheritance.entries || !config.credentials.signing ||
        (!may_be_order && proof_kind_of(stored) != ProofKind::macs)) {
        return;
    }
    const Entry entry = open_entry(index, stored);
    if (entry.proof.kind == ProofKind::macs) {
        note_own_macs(entry, is_in_book(entry, book));
    } else if (const auto late = read_late_signature(entry.payload);
               late &&
               is_late_signature_of(public_key_of(*config.credentials.signing), config.mesh, entry.payload)) {
        settle(late->unit, late->through);
    }
}

void LateSigner::note_own_macs(const Entry& entry, bool is_booked) {
    const LogIndex last = runs_.empty() ? 0 : runs_.rbegin()->second;
    if (entry.index <= last || (!is_booked && !is_run_open_)) {
        return;
    }
    if (is_booked) {
        const bool goes_on = is_run_open_ && last >= host_.log.first_index();
        runs_[goes_on ? runs_.rbegin()->first : entry.index] = entry.index;
        if (runs_.size() > runs_max) {
            runs_.erase(runs_.begin());
        }
        for (const NodeId unit : entry.targets) {
            if (host_.trust.holder(unit).since == 0) {
                continue;
            }
            if (const auto key = host_.trust.pair_key(unit);
                !key || !has_mac_under(*key, host_.config.mesh, entry, unit)) {
                accounts_[unit].last_outdated = entry.index;
                owed_.insert(unit);
                save(unit);
            }
        }
    }
    is_run_open_ = is_booked;
    BitWriter out;
    out.flag(is_run_open_);
    out.number(runs_.size());
    for (const auto& [from, through] : runs_) {
        out.number(from);
        out.number(through);
    }
    host_.writes.put(runs_key, std::move(out).take());
}

bool LateSigner::is_in_a_run(LogIndex index) const {
    const auto after = runs_.upper_bound(index);
    return after != runs_.begin() && index <= std::prev(after)->second;
}

// A revocation is enough, since this console may be off by the time that the replacement comes.
LogIndex LateSigner::owed_through(NodeId unit) {
    const Holder holder = host_.trust.holder(unit);
    return holder.is_retired ? 0 : std::max(holder.since, accounts_[unit].last_outdated);
}

void LateSigner::step(Instant now, Console& console) {
    if (std::exchange(has_new_orders_, false) && host_.config.credentials.signing) {
        std::ranges::copy_if(host_.log.units_named(), std::inserter(owed_, owed_.end()),
                             [this](NodeId unit) { return host_.trust.holder(unit).since > 0; });
    }
    if (!job_) {
        job_ = next_job(console);
    }
    while (job_ && gather(*job_, console.book())) {
        send(now, *job_, console);
        const bool was_refused = !job_->found.empty() && !accounts_[job_->unit].ticket;
        job_ = was_refused ? std::nullopt : next_job(console);
    }
}

// A replacement that is there waits for its signatures, so it goes before the ids that are only revoked.
std::optional<LateSigner::Job> LateSigner::next_job(const Console& console) {
    std::erase_if(owed_,
                  [this](NodeId unit) { return owed_through(unit) <= accounts_[unit].signed_through; });
    std::size_t under_way = 0;
    std::optional<NodeId> next;
    for (const NodeId unit : owed_) {
        const std::optional<Ticket> ticket = accounts_[unit].ticket;
        if (const std::optional<CommandReport> sent = ticket ? console.report(*ticket) : std::nullopt;
            sent && sent->progress.state <= CommandState::accepted) {
            ++under_way;
        } else if (owed_through(unit) <= host_.log.state().judged.index &&
                   (!next ||
                    (host_.trust.holder(unit).is_enrolled && !host_.trust.holder(*next).is_enrolled))) {
            next = unit;
        }
    }
    if (!next || under_way >= under_way_max) {
        return std::nullopt;
    }
    // What this disk stamped under an earlier key may be a thief's.
    const LogIndex after = std::max({accounts_[*next].signed_through, host_.config.inheritance.entries,
                                     host_.trust.holder(host_.config.id).since});
    const LogIndex through = owed_through(*next);
    return Job{*next, through, {{.unit = next}, after + 1, through, log_index_max}};
}

bool LateSigner::gather(Job& job, const CommandBook& book) {
    const EntrySearch::Progress progress = job.search.advance(host_.log, host_.roster);
    std::erase_if(job.search.found(), [&](LogIndex index) {
        const std::optional<StoredEntry> stored = host_.log.entry_store().read(index);
        if (stored && stored->console == host_.config.id && job.found.size() < signed_late_max) {
            const Entry entry = open_entry(index, *stored);
            if (has_mac_for(entry, job.unit) && (is_in_a_run(index) || is_in_book(entry, book))) {
                job.found[index] = digest_of(host_.config.mesh, entry);
            }
        }
        return stored.has_value();
    });
    return job.search.found().empty() &&
           (progress == EntrySearch::Progress::finished || job.found.size() == signed_late_max);
}

// The oldest first. The rest follow once the log has these.
void LateSigner::send(Instant now, const Job& job, Console& console) {
    if (job.found.empty()) {
        settle(job.unit, job.through);
        return;
    }
    LateSignature late{job.unit, job.through};
    for (const auto& [index, digest] : job.found) {
        if (late.digests.size() == late_digests_max) {
            late.through = index - 1;
            break;
        }
        late.digests.push_back(digest);
    }
    const SubmitResult result = console.submit(
        now, {.payload = sign_late(host_.config.credentials.signing.value(), host_.config.mesh, late),
              .expiry = signature_expiry,
              .urgent = true});
    accounts_[job.unit].ticket = result.refusal ? std::nullopt : std::optional{result.command.ticket};
}

void LateSigner::settle(NodeId unit, LogIndex through) {
    if (Account& account = accounts_[unit]; through > account.signed_through) {
        account.signed_through = through;
        account.ticket.reset();
        save(unit);
    }
}

void LateSigner::save(NodeId unit) {
    BitWriter out;
    out.bits(static_cast<std::uint64_t>(unit), node_bits);
    out.number(accounts_[unit].signed_through);
    out.number(accounts_[unit].last_outdated);
    host_.writes.put(fmt::format("{}{}", account_prefix, fmt::underlying(unit)), std::move(out).take());
}

}  // namespace emberline
