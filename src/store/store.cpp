#include "store/store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "core/base/require.h"
#include "core/port/folder_owner.h"
#include "store/card_check.h"
#include "store/database.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr const char* database_name = "node.db";
constexpr const char* journal_name = "node.db-wal";
constexpr const char* draft_name = "rebuilt.db";
constexpr const char* replacement_name = "replacement.db";  // a draft that is whole and synced
constexpr const char* damaged_prefix = "damaged-";
constexpr const char* seal_name = "seal";
constexpr const char* probe_name = "probe";
constexpr std::chrono::minutes check_interval{10};
// A slow card checks and rebuilds this much in a second. A month's log would hold writes up for minutes.
constexpr std::uintmax_t short_file_bytes_max = std::uintmax_t{4} << 20U;
// A console whose writes take over 4 s holds up the others, so past this the seal of a hurried write is left
// to the kernel to sync.
constexpr std::chrono::seconds commit_time_sealed_max{2};
// A loose contact can fail a read and pass the next sync, but hardly so many times in a row. A rebuild gives
// an entry up only then, and a start the files.
constexpr int vain_passes_max = 10;
// Wrong bytes stay wrong, but reads that fail may work again. So they get this many times the patience.
constexpr int failed_reads_patience = 20;

fs::path usable_folder(const fs::path& folder) {
    std::error_code error;
    if (fs::create_directories(folder, error)) {
        fs::permissions(folder, fs::perms::owner_all);
    }
    if (error) {
        throw InputError(fmt::format("cannot use {} as a data folder: {}", folder.string(), error.message()));
    }
    const fs::path database = folder / database_name;
    if (::access(database.c_str(), R_OK | W_OK) != 0 && errno == EACCES) {
        throw InputError(fmt::format("this user may not read and write {}", database.string()));
    }
    return folder;
}

// A killed process, or a copy of the folder, may have left writes that only the page cache has. So has a
// failed sync, whose pages Linux marks clean and never writes. They would be read as saved, and a power cut
// could then take them back. After this, the cache has only what the card has. SQLite must open the files
// afresh afterwards, since closing any descriptor drops the process's locks on them.
// False if a sync failed.
bool sync_leftovers(const fs::path& folder) {
    bool has_synced = true;
    for (const char* name : {database_name, journal_name, seal_name, "."}) {
        std::optional<File> file;
        try {
            if (fs::exists(folder / name)) {
                file.emplace(folder / name, O_RDONLY).sync();
            }
        } catch (const std::system_error& error) {
            spdlog::debug("{}", error.what());  // what it failed to save is dropped
            has_synced = false;
        }
        if (file) {
            file->drop_from_cache();
        }
    }
    return has_synced;
}

// Opening reads the whole journal, and the reader must not wait for the card meanwhile.
void read_ahead(const fs::path& folder) {
    constexpr std::size_t header_bytes = 4096;
    constexpr std::size_t journal_bytes = std::size_t{2} << 20U;  // twice its usual length
    try {
        std::ignore = File{folder / database_name, O_RDONLY}.read_at(0, header_bytes);
        std::ignore = File{folder / journal_name, O_RDONLY}.read_at(0, journal_bytes);
    } catch (const std::system_error& error) {
        spdlog::debug("{}", error.what());  // SQLite will meet it too
    }
}

std::unique_ptr<Database> connect(const fs::path& file) {
    for (int tries = read_tries;;) {
        try {
            return std::make_unique<Database>(file);
        } catch (const SqliteError& error) {
            if (--tries == 0 || !error.is_damage()) {
                throw;
            }
        }
    }
}

}  // namespace

bool is_store_file(const fs::path& path) {
    const std::string name = path.filename();
    return name == seal_name || name == draft_name || name == replacement_name || name == database_name ||
           name == journal_name || name == probe_name;
}

std::optional<Seal> read_seal_copy(const fs::path& folder) {
    return SealFile{folder / seal_name}.newest();
}

Store::Store(const fs::path& folder, MeshId mesh, NodeId node,
             std::optional<std::chrono::milliseconds> patience)
    : folder_(usable_folder(folder)),
      lock_(folder, O_RDONLY | O_DIRECTORY),
      seal_{.mesh = mesh, .node = node} {
    if (!lock_.try_lock()) {
        throw InputError(fmt::format("another emberline process is using {}", folder.string()));
    }
    look_at_files();
    outwait_damage(patience);
    try {
        if (footing_ == Footing::unsettled) {
            attempt([&] { settle(); });
        }
    } catch (const std::runtime_error& error) {
        spdlog::warn("cannot write to {} yet: {}", database_name, error.what());  // each write tries again
    }
}

Store::~Store() {
    try {
        if (footing_ == Footing::settled && tail_.commits() > 0) {
            fold({}, seal_);  // so that any program can read the tables
        }
    } catch (const std::runtime_error& error) {
        spdlog::debug("{}", error.what());
        footing_ = Footing::stale;
    }
    if (footing_ != Footing::settled) {
        close();  // otherwise SQLite moves the journal into the database, and removes it
    }
}

// Mending sets the old files aside, and a card that was slow to wake may have had nothing wrong with them. So
// a failed read shows a bad sector only on a card that reads other sectors all the while.
void Store::outwait_damage(std::optional<std::chrono::milliseconds> patience) {
    const std::chrono::milliseconds gap = patience.value_or(std::chrono::milliseconds{}) / vain_passes_max;
    bool do_reads_fail = false;
    int passes_max = vain_passes_max;
    int passes_on_working_card = 0;
    for (int pass = 1; damage_pending_ && pass <= passes_max; ++pass) {
        close();
        std::this_thread::sleep_for(gap);
        if (pass == vain_passes_max &&
            !std::ranges::all_of(std::array{seal_name, journal_name, database_name},
                                 [&](const char* name) { return reads_to_end(folder_ / name); })) {
            spdlog::warn("reads fail in {}; waiting for the card", folder_.string());
            do_reads_fail = true;
            passes_max *= patience ? failed_reads_patience : 2;  // enough to see that the card works
        }
        passes_on_working_card =
            do_reads_fail && !probe_card(folder_ / probe_name) ? passes_on_working_card + 1 : 0;
        look_at_files();
    }
    if (damage_pending_ && do_reads_fail && passes_on_working_card < vain_passes_max) {
        write_protected_ = true;
    }
}

// It goes by what the card says now, and by nothing that an earlier look found.
void Store::look_at_files() {
    seal_ = {.mesh = seal_.mesh, .node = seal_.node};
    records_.clear();
    checksums_.clear();
    tail_ = {};
    damage_.clear();
    write_protected_ = false;
    mending_ = Mending::by_rebuild;
    footing_ = Footing::damaged;
    const bool card_answers = fs::is_empty(folder_) || sync_leftovers(folder_);
    const std::optional<Seal> copy = seal_copy_.emplace(folder_ / seal_name).newest();
    if (copy) {
        check_owner(*copy);
    }
    try {
        if (fs::exists(folder_ / replacement_name)) {
            put_replacement_in_place();
        }
    } catch (const std::system_error& error) {
        spdlog::warn("{}", error.what());  // each write tries again
    }
    if (fs::exists(folder_ / database_name) || fs::exists(folder_ / replacement_name)) {
        open_existing();
    } else if (fs::exists(folder_ / seal_name)) {
        damage_ = fmt::format("{} is missing", database_name);
    }
    if (copy) {
        seal_.commits = std::max(seal_.commits, copy->commits);
        seal_.highest_index = std::max(seal_.highest_index, copy->highest_index);
    }
    damage_pending_ = !damage_.empty();
    // The files may be sound, and mending them would then destroy them.
    write_protected_ = write_protected_ || (damage_pending_ && !card_answers);
    footing_ = damage_pending_ ? Footing::damaged : footing_;
    mending_ = footing_ == Footing::damaged ? mending_ : Mending::by_rebuild;
}

// These two are for the constructor and destructor, or whoever holds the reader's mutex.
void Store::open() {
    auto writer = connect(folder_ / database_name);
    auto reader = connect(folder_ / database_name);
    close();
    writer_ = std::move(writer);
    reader_ = std::move(reader);
    for (const char* name : {database_name, journal_name}) {
        open_files_[folder_ / name] = id_of_file(folder_ / name);
    }
    footing_ = Footing::unsettled;
}

void Store::close() {
    for (std::unique_ptr<Database>* connection : {&reader_, &writer_}) {
        if (*connection) {
            std::exchange(*connection, nullptr)->abandon();
        }
    }
    open_files_.clear();
}

void Store::open_existing() {
    try {
        open_for_reading();
        inspect(writer_ ? *writer_ : *reader_);
    } catch (const SqliteError& error) {
        close();
        if (error.kind() == SqliteError::Kind::passing && !write_protected_) {
            throw InputError(fmt::format("cannot read the data in {}: {}", folder_.string(), error.what()));
        }
        damage_ = fmt::format("{} is unreadable: {}", database_name, error.what());
    }
}

// A card that takes no writes leaves two cases in which a whole database has no journal, and can get none: a
// rebuilt one that is not yet in place, and one that was stopped cleanly. A worn card turns write-protected,
// and its log must still be read.
void Store::open_for_reading() {
    if (fs::exists(folder_ / replacement_name)) {
        reader_ = std::make_unique<Database>(folder_ / replacement_name, Connection::Access::frozen);
        footing_ = Footing::replaced;
        return;
    }
    try {
        open();
    } catch (const SqliteError& error) {
        write_protected_ = error.kind() == SqliteError::Kind::write_protected;
        const bool has_journal = fs::exists(folder_ / journal_name);
        if (!write_protected_ && (error.is_damage() || has_journal)) {
            throw;
        }
        reader_ = std::make_unique<Database>(
            folder_ / database_name,
            has_journal ? Connection::Access::write_protected : Connection::Access::frozen);
        open_files_[folder_ / database_name] = id_of_file(folder_ / database_name);
        footing_ = Footing::stale;
    }
}

bool Store::has_lost_its_files() const {
    const std::scoped_lock lock{reader_mutex_};
    return std::ranges::any_of(
        open_files_, [](const auto& file) { return file.second && id_of_file(file.first) != file.second; });
}

// Writes to a removed file succeed, and are gone at the next start.
void Store::require_files() const {
    if (has_lost_its_files()) {
        throw std::runtime_error(
            fmt::format("the files in {} were removed or replaced; restart this node", folder_.string()));
    }
}

void Store::check_owner(const Seal& seal) const {
    check_folder_owner(folder_.string(), {seal.format, seal.mesh, seal.node}, seal_.mesh, seal_.node);
}

void Store::inspect(Database& database) {
    const std::optional<Seal> saved = database.read_seal();
    if (saved) {
        check_owner(*saved);
        seal_ = *saved;
    }
    if (!database.is_well_formed(Database::Extent::records)) {
        footing_ = Footing::damaged;
    }
    Recovered found = database.read_records();
    records_ = std::move(found.records);
    seal_.records_digest = 0;
    for (const auto& [key, value] : records_) {
        seal_.records_digest += checksums_[place_of_record(key)] = record_checksum(key, value);
    }
    const bool has_all_records = saved && !found.damaged && saved->records_digest == seal_.records_digest;
    const std::optional<Seal>& copy = seal_copy_->newest();
    const Bytes frames = saved || copy ? database.read_tail() : Bytes{};
    if (!saved && copy) {
        seal_.commits = Tail::commit_before(frames, copy->commits).value_or(0);
    }
    while (const auto batch = tail_.take(ByteView{frames}.subspan(tail_.bytes()), seal_.commits + 1)) {
        remember(*batch);
    }
    // A journal that has lost writes may have left some of their pages in the file.
    if (saved && (!copy || copy->commits <= seal_.commits) && writer_ && is_long()) {
        mending_ = Mending::may_be_in_place;
    }
    if (!has_all_records) {
        damage_ = fmt::format("{} has lost some of its records", database_name);
    } else if (copy && copy->commits > seal_.commits) {
        damage_ = fmt::format("{} has lost its last {} writes", database_name, copy->commits - seal_.commits);
    } else if (seal_copy_->may_hide_more_than(seal_)) {
        damage_ = fmt::format("its {} is unreadable, so {} may have lost writes", seal_name, database_name);
    }
}

bool Store::is_bulky(std::string_view key) const {
    return std::ranges::any_of(bulky_prefixes_,
                               [&](std::string_view prefix) { return key.starts_with(prefix); });
}

Recovered Store::hand_over(std::vector<std::string_view> bulky_prefixes) {
    bulky_prefixes_ = std::move(bulky_prefixes);
    Recovered all{std::exchange(records_, {}), damage_pending_};
    std::ranges::copy_if(all.records, std::inserter(records_, records_.end()),
                         [&](const auto& record) { return !is_bulky(record.first); });
    return all;
}

std::optional<Bytes> Store::read_entry(LogIndex index) const {
    const std::scoped_lock lock{reader_mutex_};
    if (const auto recent = tail_.changes().entries.find(index); recent != tail_.changes().entries.end()) {
        return recent->second;
    }
    std::optional<Bytes> entry;
    try {
        entry = reader_ ? reader_->read_entry(index) : std::nullopt;
    } catch (const SqliteError& error) {
        spdlog::debug("cannot read entry {}: {}", index, error.what());  // it is refilled like any lost one
    }
    if (!entry) {
        read_missed_ = true;
    }
    return entry;
}

bool Store::is_long() const {
    return fs::file_size(folder_ / database_name) > short_file_bytes_max;
}

// An entry that is gone may be a sign of worse. A long log is not searched for that, and folds avoid it.
bool Store::fails_check() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_check_ || !read_missed_.exchange(false)) {
        return false;
    }
    next_check_ = now + check_interval;
    return !is_long() && !writer_->is_well_formed(Database::Extent::whole_file);
}

void Store::write(const WriteBatch& batch) {
    has_failed_ = true;
    if (write_protected_) {
        throw std::runtime_error(fmt::format(
            "{} was write-protected or out of reach when this node started; mend that, and restart it",
            folder_.string()));
    }
    const auto writing = [&] {
        require_files();
        regain_footing();
        if (!damage_pending_ && !promises_copy(seal_)) {
            commit({});
            settle();  // or the loss of the journal would take that promise back
        }
        commit(batch);
    };
    try {
        attempt(writing);
    } catch (const SqliteError& error) {
        if (!error.is_damage()) {
            throw;
        }
        spdlog::error("{} is damaged: {}", database_name, error.what());
        attempt(writing);
    }
    has_failed_ = false;
}

// All writing goes through here, so that no failure leaves the files trusted.
void Store::attempt(const std::function<void()>& writing) {
    try {
        writing();
    } catch (const std::runtime_error& error) {
        if (footing_ >= Footing::stale) {
            const auto* const of_sqlite = dynamic_cast<const SqliteError*>(&error);
            const bool was_open = footing_ != Footing::stale;
            footing_ = of_sqlite != nullptr && of_sqlite->is_damage() ? Footing::damaged : Footing::stale;
            try {
                if (was_open && footing_ == Footing::stale) {
                    reopen();  // at once, for the reader's sake
                }
            } catch (const std::runtime_error& next) {
                spdlog::debug("cannot open {} again yet: {}", database_name, next.what());
            }
        }
        throw;
    }
}

void Store::regain_footing() {
    // A file that would not open again may be sound, and a rebuild would keep none of its entries.
    const bool is_shut = footing_ == Footing::damaged && !reader_ && !damage_pending_ && seal_.commits > 0;
    if (footing_ == Footing::stale || is_shut) {
        reopen();
    }
    if (footing_ >= Footing::unsettled && fails_check()) {
        footing_ = Footing::damaged;
    }
    if (footing_ == Footing::damaged && mending_ == Mending::may_be_in_place && writer_) {
        mending_ = Mending::in_place;
        footing_ = Footing::unsettled;
    }
    if (footing_ == Footing::damaged) {
        mending_ = Mending::by_rebuild;
        open_for_salvage();
        make_replacement();
    }
    if (footing_ == Footing::replaced) {
        {
            const std::scoped_lock lock{reader_mutex_};
            open_files_.clear();  // the reader goes on with the old ones meanwhile
        }
        put_replacement_in_place();
        const std::scoped_lock lock{reader_mutex_};
        open();
    }
    if (footing_ == Footing::unsettled) {
        settle();
    }
}

// A file that would not open at the start may do so by now, and give its entries to the rebuild.
void Store::open_for_salvage() {
    if (reader_ || !damage_pending_ || !fs::exists(folder_ / database_name)) {
        return;
    }
    try {
        const std::scoped_lock lock{reader_mutex_};
        open();
        footing_ = Footing::damaged;
    } catch (const SqliteError& error) {
        spdlog::debug("{} still does not open: {}", database_name, error.what());
    }
}

// A read that fails shows damage only on a card that takes a write, and gives it back. A full one cannot be
// asked, and may have room once the journal is emptied.
void Store::require_working_card(bool may_be_full) const {
    if (const std::error_code error = probe_card(folder_ / probe_name);
        error && !(may_be_full && error == std::errc::no_space_on_device)) {
        throw std::system_error(error, fmt::format("cannot write and read in {}", folder_.string()));
    }
}

// The connections share one index of the journal, which is built anew only once both have closed.
void Store::reopen() {
    require_files();
    // On a card that has become write-protected, the old connections at least read.
    for (const char* name : {database_name, journal_name}) {
        File{folder_ / name, O_RDWR | O_CREAT}.give_to_folders_owner();
    }
    require_working_card(true);  // and on one that is out, they read what the cache has
    sync_leftovers(folder_);
    read_ahead(folder_);
    {
        const std::scoped_lock lock{reader_mutex_};
        close();
        open();
    }
    footing_ = Footing::stale;
    const std::optional<Seal> saved = writer_->read_seal();
    footing_ =
        saved && saved->commits + tail_.commits() >= seal_.commits ? Footing::unsettled : Footing::damaged;
}

// A checkpoint writes everything afresh, so that no commit lies behind a hole in the journal. The emptied
// journal is synced too, or its old start could come back over newer pages.
void Store::settle() {
    writer_->empty_journal();
    if (fs::exists(folder_ / journal_name)) {
        File{folder_ / journal_name, O_RDONLY}.sync();  // SQLite holds no lock on this file
    }
    // A kill may have come between a commit and its seal, and that commit now counts as saved.
    if (!damage_pending_ && seal_copy_->is_behind(seal_)) {
        seal_copy_->save(seal_);
    }
    footing_ = Footing::settled;
}

void Store::commit(const WriteBatch& batch) {
    // First, so that this write also bears the sync that starts the journal over.
    writer_->recycle_long_journal(batch.is_hurried);
    const auto began = std::chrono::steady_clock::now();
    if (!append(batch)) {
        fold(batch, seal_after(batch));
    }
    remember(batch);
    damage_pending_ = false;
    // After the commit, so that it never leads.
    if (!batch.is_hurried || std::chrono::steady_clock::now() - began < commit_time_sealed_max) {
        seal_copy_->save(seal_);
    } else {
        seal_copy_->write(seal_);
    }
    require_files();
}

bool Store::append(const WriteBatch& batch) {
    const std::uint64_t number = seal_.commits + 1;
    const std::optional<Bytes> frame = writer_->may_append() ? tail_.frame_of(batch, number) : std::nullopt;
    if (!frame) {
        return false;
    }
    try {
        writer_->append(tail_.bytes(), *frame);
    } catch (const SqliteError& error) {
        if (!error.is_damage() || !is_long()) {
            throw;
        }
        return false;
    }
    const std::scoped_lock lock{reader_mutex_};
    require(tail_.take(*frame, number).has_value(), "a frame reads as it was written");
    return true;
}

void Store::fold(const WriteBatch& batch, const Seal& seal) {
    WriteBatch changes = tail_.changes();
    const bool renews_records = mending_ == Mending::in_place;
    if (renews_records) {
        const Records sound = all_records();
        changes.records = {sound.begin(), sound.end()};
    }
    add_changes(changes, batch);
    try {
        writer_->fold(changes, seal, {.renews_records = renews_records});
    } catch (const SqliteError& error) {
        if (!error.is_damage() || !is_long()) {
            throw;
        }
        spdlog::debug("writing around damage in {}: {}", database_name, error.what());
        writer_->fold(changes, seal, {.avoids_damage = true, .renews_records = renews_records});
    }
    mending_ = Mending::by_rebuild;
    const std::scoped_lock lock{reader_mutex_};
    tail_ = {};
}

Seal Store::seal_after(const WriteBatch& batch) const {
    Seal next = seal_;
    next.format = disk_format_version;
    ++next.commits;
    for (const auto& [key, value] : batch.records) {
        const auto old = checksums_.find(place_of_record(key));
        next.records_digest -= old != checksums_.end() ? old->second : 0;
        next.records_digest += value ? record_checksum(key, *value) : 0;
    }
    if (!batch.entries.empty()) {
        next.highest_index = std::max(next.highest_index, batch.entries.rbegin()->first);
    }
    return next;
}

void Store::remember(const WriteBatch& batch) {
    seal_ = seal_after(batch);
    for (const auto& [key, value] : batch.records) {
        if (!value) {
            checksums_.erase(place_of_record(key));
            records_.erase(key);
            continue;
        }
        checksums_[place_of_record(key)] = record_checksum(key, *value);
        if (!is_bulky(key)) {
            records_[key] = *value;
        }
    }
}

// SQLite cannot write past a damaged page, so what is sound moves to a new file. The first file is made
// in the same way, from nothing. A retry, or the next start, goes on from where an attempt failed.
void Store::make_replacement() {
    const fs::path draft = folder_ / draft_name;
    try {
        // Not when the folder is made, which may be on a thread that must not wait.
        if (seal_.commits == 0 && ::access((folder_ / "..").c_str(), R_OK) == 0) {
            sync_folder(folder_ / "..");
        }
        Database::create(draft, [&](Database& to) { copy_sound_rows(to); });
        fs::rename(draft, folder_ / replacement_name);
        footing_ = Footing::replaced;
    } catch (...) {
        std::error_code ignored;
        fs::remove(draft, ignored);  // the disk may be full of it
        throw;
    }
}

void Store::put_replacement_in_place() {
    if (fs::exists(folder_ / replacement_name)) {
        sync_folder(folder_);
        // In this order, a power cut never leaves a database with the wrong journal.
        for (const std::string name : {database_name, journal_name}) {
            if (fs::exists(folder_ / name)) {
                fs::rename(folder_ / name, folder_ / (damaged_prefix + name));
                sync_folder(folder_);
                spdlog::warn("rebuilt {}; the old one is kept as {}{}", name, damaged_prefix, name);
            }
        }
        fs::rename(folder_ / replacement_name, folder_ / database_name);
    }
    sync_folder(folder_);
}

// With the bulky ones that are still sound.
Records Store::all_records() const {
    Records all = writer_ && !bulky_prefixes_.empty() ? writer_->read_records().records : Records{};
    for (const auto& [key, value] : tail_.changes().records) {
        all[key] = value.value_or(Bytes{});
    }
    std::erase_if(all, [&](const auto& record) {
        const auto known = checksums_.find(place_of_record(record.first));
        return known == checksums_.end() || known->second != record_checksum(record.first, record.second);
    });
    all.insert(records_.begin(), records_.end());
    return all;
}

void Store::copy_sound_rows(Database& to) {
    // Damage must show again at the next boot unless a commit comes first, and a missing seal shows it.
    if (!damage_pending_) {
        to.put_seal(seal_);
    }
    for (const auto& [key, value] : all_records()) {
        to.put_record(key, value);
    }
    // Each entry is looked up alone, so that a damaged page costs only those beneath it.
    const auto copy = [&](LogIndex index) {
        const std::optional<Bytes> entry = writer_ && !tail_.changes().entries.contains(index)
                                               ? writer_->read_entry(index)
                                               : read_entry(index);
        if (entry) {
            to.put_entry(index, *entry);
        }
        return entry.has_value();
    };
    std::vector<bool> is_copied;
    for (int vain_passes = 0; vain_passes < vain_passes_max; ++vain_passes) {
        // Both seals may be lost, or old, so the tables say how far the log goes.
        if (writer_ && damage_pending_) {
            seal_.highest_index = writer_->highest_index(seal_.highest_index);
        }
        is_copied.resize(reader_ ? static_cast<std::size_t>(seal_.highest_index) : 0);
        for (std::size_t place = 0; place < is_copied.size(); ++place) {
            if (!is_copied[place] && copy(place + 1)) {
                is_copied[place] = true;
                vain_passes = -1;
            }
        }
        // Without a seal, reads that fail could pass for the log's end, so then it makes every pass.
        if (!damage_pending_ && std::ranges::find(is_copied, false) == is_copied.end()) {
            return;
        }
        require_working_card(false);  // it may have been out meanwhile
    }
}

}  // namespace emberline
