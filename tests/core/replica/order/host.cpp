#include "core/replica/order/host.h"

#include "core/entry/admin_record.h"
#include "core/replica/view/codec.h"

namespace emberline::order_test {

namespace {
// Like a real transport, a host forgets messages soon after it has delivered them.
constexpr Stamp carried_past_commit_point = 200;

Serial serial_of(const Message& message) {
    return static_cast<Serial>(BitReader{message.body}.bits(16));
}
}  // namespace

Host::Host(NodeConfig config, Disk& disk, Witness& witness, Random& random, Instant now)
    : config_(std::move(config)),
      disk_(disk),
      witness_(witness),
      random_(random),
      boot_(BootId{random.next()}),
      state_(disk.state),
      gaps_(static_cast<std::size_t>(std::ranges::count(state_.log, std::optional<Serial>{}))),
      order_({config_, boot_, random.split(), writes_, gossip_store_, *this,
              config_.role == Role::console ? static_cast<OrderQueue*>(this) : nullptr,
              go_on_reader(config_.credentials.authority)},
             {.records = disk.records}, now),
      view_(order_.membership().number),
      packet_{.sender = config_.id} {
    witness_.entered(order_.membership());
}

Serial Host::submit() {
    state_.queue.push_back({witness_.submitted(config_.id), boot_});
    touch();
    return state_.queue.back().serial;
}

void Host::append(NodeId /*console*/, const Message& message) {
    state_.log.emplace_back(serial_of(message));
    witness_.appended(state_.log.size(), serial_of(message), message.stamp, order_.membership());
}

void Host::jump_to(LogPosition position) {
    witness_.jumped(position);
    expect(position.index >= state_.log.size(), "a checkpoint shortened a log");
    gaps_ += position.index - state_.log.size();
    state_.log.resize(position.index);
    witness_.count("checkpoints adopted");
}

std::optional<LogIndex> Host::first_missing() const {
    const auto missing = std::ranges::find(state_.log, std::optional<Serial>{});
    return missing == state_.log.end() ? std::nullopt
                                       : std::optional<LogIndex>{missing - state_.log.begin() + 1};
}

// The witness's log stands in for the hash at the gap's end: it says only whether the whole filling is right.
void Host::rebuild(std::span<const SkippedMessage> messages) {
    const auto first = std::ranges::find(state_.log, std::optional<Serial>{});
    const auto end = std::find_if(first, state_.log.end(), [](auto entry) { return entry.has_value(); });
    std::vector<Serial> filling;
    for (const SkippedMessage& skipped : messages) {
        const Serial serial = serial_of(skipped.message);
        if (std::ssize(filling) < end - first && std::find(state_.log.begin(), first, serial) == first) {
            filling.push_back(serial);
        }
    }
    if (std::ssize(filling) == end - first &&
        std::equal(filling.begin(), filling.end(), witness_.log().begin() + (first - state_.log.begin()))) {
        std::ranges::copy(filling, first);
        gaps_ -= filling.size();
        witness_.count("gaps rebuilt");
        touch();
    }
}

void Host::accept_first(std::size_t count) {
    for (const QueuedCommand& command : std::span{state_.queue}.first(count)) {
        witness_.accepted(command.serial);
        state_.last_accepted = command.id;
    }
    state_.queue.erase(state_.queue.begin(), state_.queue.begin() + static_cast<std::ptrdiff_t>(count));
    touch();
}

void Host::on_admitted(Instant /*now*/, std::optional<CommandId> last) {
    const auto known = last ? std::ranges::find(state_.queue, last, &QueuedCommand::id) : state_.queue.end();
    if (known != state_.queue.end()) {
        // Earlier ones that a twin or an old disk stamped differently are not known to be in the log.
        const auto same_source = [&](const QueuedCommand& command) {
            return command.id && command.id->boot == last->boot && command.id->admitted == last->admitted;
        };
        const auto first = std::find_if(state_.queue.begin(), known, same_source);
        const auto count = static_cast<std::size_t>(known - first) + 1;
        state_.queue.erase(state_.queue.begin(), first);
        accept_first(count);
    } else if (last && last != state_.last_accepted) {
        const auto in_doubt = [&](const QueuedCommand& command) {
            return command.id || command.submitted_in != boot_;
        };
        for (const QueuedCommand& command : state_.queue) {
            if (in_doubt(command)) {
                witness_.doubted(command.serial);
                witness_.count("commands in doubt");
            }
        }
        std::erase_if(state_.queue, in_doubt);
        state_.last_accepted = last;
    }
    admitted_ = true;
    stamped_ = 0;
    touch();
}

std::optional<Draft> Host::stamp_next(Instant /*now*/, CommandId id, StampingRoom /*room*/) {
    QueuedCommand& command = state_.queue[stamped_++];
    if (std::exchange(command.id, id)) {
        witness_.count("commands stamped again");
    }
    BitWriter body;
    body.bits(command.serial, 16);
    return Draft{.body = std::move(body).take()};
}

void Host::on_accepted(Instant /*now*/, Stamp through) {
    std::size_t count = 0;
    while (count < stamped_ && state_.queue[count].id.value().stamp <= through) {
        ++count;
    }
    stamped_ -= count;
    accept_first(count);
}

void Host::on_dropped(Instant /*now*/) {
    admitted_ = false;
    stamped_ = 0;
    witness_.count("live sources dropped");
}

void Host::carry(std::shared_ptr<const Message> message) {
    const auto same = [&](const auto& other) {
        return other->source_index == message->source_index && other->stamp == message->stamp;
    };
    if (std::ranges::none_of(packet_.messages, same)) {
        packet_.messages.push_back(std::move(message));
    }
}

void Host::follow_order() {
    const Membership& membership = order_.membership();
    if (membership.number != view_) {
        witness_.entered(membership);
        const std::uint32_t changed = membership.number == view_ + 1 ? membership.source_indexes_changed : 0;
        // After a leap of several views, only the order knows which messages are still good.
        std::erase_if(packet_.messages, [&](const auto& message) {
            return membership.number != view_ + 1 ||
                   (message->stamp > membership.start && (changed >> message->source_index & 1U) != 0);
        });
        view_ = membership.number;
    }
    for (Message& message : order_.take_released()) {
        carry(std::make_shared<const Message>(std::move(message)));
    }
    const Watermarks& watermarks = order_.watermarks();
    expect(watermarks.commit_point.through <= std::min(watermarks.holding.through, watermarks.stable),
           "the frontier ran ahead");
    std::erase_if(packet_.messages, [&](const auto& message) {
        return message->stamp + carried_past_commit_point < watermarks.commit_point.through;
    });
}

void Host::hear_live(const Packet& packet, const Uptake& uptake) {
    for (const auto& message : packet.messages) {
        if (message->stamp > order_.watermarks().commit_point.through &&
            message->source_index != uptake.lost_source_index && random_.chance(uptake.messages)) {
            order_.hear_message(*message);
            carry(message);
        }
    }
    for (std::size_t source_index = 0; source_index < packet.watermarks.sources.size(); ++source_index) {
        if (random_.chance(uptake.watermarks)) {
            order_.hear_watermark(static_cast<SourceIndex>(source_index),
                                  packet.watermarks.sources[source_index]);
        }
    }
    for (std::size_t voter_index = 0; voter_index < packet.watermarks.held.size(); ++voter_index) {
        if (uptake.votes && voter_index != uptake.lost_voter_index && random_.chance(uptake.watermarks)) {
            order_.hear_held(static_cast<VoterIndex>(voter_index), packet.watermarks.held[voter_index]);
        }
    }
    if (random_.chance(uptake.watermarks / 2)) {
        order_.hear_tally(packet.watermarks.holding);
        if (uptake.commit_points) {
            order_.hear_commit_point(packet.watermarks.commit_point);
        }
    }
}

void Host::refill(const Packet& packet, double chance) {
    for (std::size_t at = 0; gaps_ > 0 && at < std::min(state_.log.size(), packet.log->size()); ++at) {
        if (!state_.log[at] && (*packet.log)[at] && random_.chance(chance)) {
            state_.log[at] = (*packet.log)[at];
            --gaps_;
            touch();
        }
    }
}

void Host::hear(Instant now, const Packet& packet, const Uptake& uptake) {
    if (packet.view == view_) {
        hear_live(packet, uptake);
    }
    if (packet.digest != gossip_store_.digest()) {
        for (const Notice& notice : *packet.notices) {
            if (random_.chance(uptake.notices)) {
                order_.hear_notice(now, notice);
            }
        }
    }
    order_.settle(now, mesh_time_);
    follow_order();
    const bool behind = packet.view > view_ ||
                        packet.watermarks.commit_point.messages > order_.watermarks().commit_point.messages;
    if (random_.chance(behind ? uptake.checkpoint : uptake.checkpoint / 20)) {
        // The whole one adds nothing, unless the brief one was of another view.
        order_.adopt(now, *packet.brief_checkpoint);
        order_.adopt(now, *packet.checkpoint);
        follow_order();
    }
    refill(packet, uptake.entries);
}

void Host::work(Instant now, Stamp mesh_time) {
    mesh_time_ = mesh_time;
    order_.settle(now, mesh_time);
    while (order_.can_stamp()) {
        order_.stamp_one(now);
    }
    order_.step(now);
    expect(order_.next_deadline().value_or(Instant::max()) > now, "a deadline is in the past");
    follow_order();
    if (std::optional<WriteBatch> batch = writes_.take_batch()) {
        write_ = Write{std::move(*batch), state_, now};
    }
}

void Host::finish_write(Instant now, Duration sync_time) {
    if (!write_ || now < write_->started + sync_time) {
        return;
    }
    for (auto& [key, value] : write_->batch.records) {
        if (!value) {
            disk_.records.erase(key);
            continue;
        }
        if (key.starts_with("order/parcel/")) {
            if (const Message message = ordering::decode<Message>(*value).value();
                message.kind == MessageKind::plain) {
                witness_.saved_command(config_.id, serial_of(message));
            }
        }
        disk_.records[key] = std::move(*value);
    }
    const auto& log = write_->state.log;
    for (std::size_t at = 0; at < log.size(); ++at) {
        if (log[at] && (at >= disk_.state.log.size() || !disk_.state.log[at])) {
            witness_.saved_command(config_.id, *log[at]);
        }
    }
    witness_.saved_log(config_.id,
                       static_cast<LogIndex>(std::ranges::find(log, std::optional<Serial>{}) - log.begin()));
    disk_.state = std::move(write_->state);
    writes_.on_durable(std::exchange(write_, std::nullopt)->batch.id);
    order_.step(now);
    follow_order();
}

Packet Host::packet() {
    if (!packet_.notices || packet_.digest != gossip_store_.digest()) {
        auto notices = std::make_shared<std::vector<Notice>>();
        for (const auto& [key, notice] : gossip_store_.notices()) {
            witness_.posted(notice);
            notices->push_back(notice);
        }
        packet_.notices = std::move(notices);
        packet_.digest = gossip_store_.digest();
    }
    if (!packet_.checkpoint || packet_.view != view_ ||
        packet_.watermarks.commit_point.messages != order_.watermarks().commit_point.messages ||
        packet_.watermarks.commit_point.through < order_.membership().start) {
        packet_.checkpoint = std::make_shared<const Bytes>(order_.checkpoint(false));
        packet_.brief_checkpoint = std::make_shared<const Bytes>(order_.checkpoint(true));
    }
    if (!packet_.log || *packet_.log != state_.log) {
        packet_.log = std::make_shared<const std::vector<std::optional<Serial>>>(state_.log);
    }
    packet_.view = view_;
    packet_.watermarks = order_.watermarks();
    return packet_;
}

}  // namespace emberline::order_test
