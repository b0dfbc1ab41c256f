#include "core/service/roster/admin_watch.h"

#include "core/disk/records.h"

namespace emberline {

namespace {

constexpr const char* record_key = "authority/known-through";
constexpr NoticeKey own_key{.topic = Topic::unit_order};  // the place of record number 0
constexpr unsigned word_bits = 64;

}  // namespace

AdminWatch::AdminWatch(const Records& records, Log& log, const AdminChain& chain, WriteQueue& writes,
                       GossipStore& gossip)
    : log_(log),
      chain_(chain),
      writes_(writes),
      gossip_(gossip),
      known_through_(number_at(records, record_key, log_index_max).value_or(0)) {}

bool AdminWatch::is_its(const NoticeKey& key) {
    return key == own_key;
}

void AdminWatch::note_possible_record(LogIndex index) {
    if (!knows_all_through(index)) {
        passed_over_ = std::max(passed_over_, index);
    }
}

bool AdminWatch::is_abreast() const {
    return !may_lack_some() && log_.state().judged.index + 1 >= log_.first_live();
}

bool AdminWatch::lacks_some() const {
    return may_lack_some() && (chain_.count() < key_ || (answer_ && !matches_answer_through(0)));
}

LogIndex AdminWatch::last_unread() const {
    const bool has_read_all = is_abreast() && log_.state().judged.index >= passed_over_;
    const LogIndex unread = std::max({log_.first_live() - 1, log_.state().base.index, passed_over_});
    return has_read_all ? 0 : std::min(unread, log_.tip().index);
}

bool AdminWatch::matches_answer_through(LogIndex index) const {
    return answer_ && index <= answer_->through.index &&
           answer_->digest == chain_.digest_through(answer_->through.index);
}

bool AdminWatch::knows_all_through(LogIndex index) const {
    const LogIndex unread = std::min(last_unread(), index);
    return (unread <= log_.state().judged.index && !may_lack_some()) || matches_answer_through(unread);
}

// An answer has a body, so it displaces its question.
void AdminWatch::ask() {
    gossip_.post({own_key, last_unread()});
}

void AdminWatch::hear(const Notice& notice) {
    if (notice.key != own_key || notice.version > log_.tip().index) {
        return;
    }
    if (notice.body.empty()) {
        gossip_.post(notice);
        return;
    }
    BitReader in{notice.body};
    const Answer answer{{notice.version, in.bits(word_bits)}, in.bits(word_bits)};
    const bool is_of_this_log =
        log_.entry_store().hash_at(notice.version).value_or(answer.through.hash) == answer.through.hash;
    if (in.ok() && in.rest().empty() && is_of_this_log && gossip_.post(notice)) {
        answer_ = answer;
    }
}

void AdminWatch::leave_history() {
    gossip_.retire(own_key);
    answer_.reset();
}

void AdminWatch::answer() {
    const auto held = gossip_.notices().find(own_key);
    if (held == gossip_.notices().end() || !held->second.body.empty()) {
        return;
    }
    const LogIndex through = held->second.version;
    if (may_lack_some() || log_.is_halted() || log_.state().judged.index < through) {
        return;
    }
    if (const std::optional<LogHash> hash = log_.entry_store().hash_at(through)) {
        BitWriter out;
        out.bits(*hash, word_bits);
        out.bits(chain_.digest_through(through), word_bits);
        hear({own_key, through, std::move(out).take()});
    }
}

void AdminWatch::step() {
    if (may_lack_some() && matches_answer_through(last_unread())) {
        known_through_ = log_.state().base.index;
        writes_.put(record_key, number_record(known_through_));
    }
    answer();
}

// Silence proves nothing, since this node may not be heard. Voters have the whole log, so an answer can come
// whenever the order works.
void AdminWatch::look() {
    step();
    if (may_lack_some()) {
        ask();
    }
}

}  // namespace emberline
