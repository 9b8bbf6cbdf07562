! Checks every procedure of the module, in each superstep until the file $STOP_FILE appears. With an
! argument, it commits that misuse.
program tour
  use polder
  implicit none
  type(polder_array) :: grid, own
  type(polder_state) :: total, over
  type(polder_step) :: step, inner
  integer, pointer :: cells(:, :)
  real, pointer :: line(:)
  integer :: lower(2), upper(2), box(4, 2), pair(2), x, y, number
  integer, target :: steps = 0
  logical :: is_there
  character(500) :: what, gate

  call polder_start()
  call get_command_argument(0, what)
  call polder_declare_input(what)
  call get_command_argument(1, what)
  call get_environment_variable('STOP_FILE', gate)
  grid = polder_declare_array('grid', 0, [9_8, 24_8], lower=[-2, 5], halo=1)
  own = polder_declare_array('own', 0.0, [2], access=POLDER_CLOSED, per_pod=.true.)
  total = polder_declare_state('total', 0)
  over = polder_declare_state('over', 0)
  call polder_tile(grid, lower, upper)
  call check(polder_owner(grid, upper) == polder_rank(), 'owner')
  call polder_keep(steps)
  if (what == 'kind') call polder_get(polder_job(), total, step%number)
  if (what == 'indices') call polder_read(polder_job(), grid, [1], number)

  step = polder_loop()
  do while (polder_next(step))
    if (what == 'exit') exit
    call check(steps == step%number, 'keep')
    steps = steps + 1
    inner = polder_loop(2, polder_pod_level())
    do while (polder_next(inner))
      call polder_view(inner, own, POLDER_TO_UPDATE, line)
      line = line + 1
      call check(all(nint(line) == 2*steps - 1 + inner%number), 'update')
      call polder_view(inner, grid, POLDER_TO_WRITE, cells)
      call check(all(lbound(cells) == lower .and. ubound(cells) == upper), 'bounds')
      do concurrent(x=lower(1):upper(1), y=lower(2):upper(2))
        cells(x, y) = 100*y + x
      end do
    end do

    call polder_write(step, grid, POLDER_ADD, [0, 6], reshape([1, 2, 3, 4], [2, 2]))
    call polder_scatter(step, grid, POLDER_MIN, reshape([9, 5, -2, 24], [2, 2]), [7, 8])
    call polder_write(step, grid, POLDER_PUT, [0, 6], box(:, 2:steps - steps))
    call polder_scatter(step, grid, POLDER_PUT, box(:2, 2:steps - steps), pair(2:steps - steps))
    call polder_reduce(step, total, POLDER_ADD, [1, 2])
    inquire (file=gate, exist=is_there)
    call polder_observe(step, is_there)
    call polder_broadcast(step, over, merge(1, 0, is_there), 0)
    call polder_arrive(step)
    call polder_wait(step)

    box = 0
    call polder_read(step, grid, [0, 6], box(::2, :))
    call check(all(pack(box, box > 0) == [600, 601, 700, 701] + [1, 2, 3, 4]*polder_ranks()), 'box')
    call polder_gather(step, grid, reshape([-2, 24, 9, 5], [2, 2]), pair)
    call check(all(pair == [8, 7]), 'points')
    call polder_view(step, grid, POLDER_TO_READ, cells)
    call check(all(lbound(cells) == lower - 1), 'halo')
    call polder_get(step, total, number)
    call check(number == 3*polder_ranks(), 'sum')
    call polder_set(step, total, -1)
    call polder_get(step, total, number)
    call check(number == -1, 'set')
    call polder_get(step, over, number)
    if (number == 1) call polder_end_loop(step)
  end do
  call polder_release(steps)
  if (polder_rank() == 0) call polder_print(polder_job(), 'all is well   ')
  call polder_finish()

contains

  subroutine check(condition, name)
    logical, intent(in) :: condition
    character(*), intent(in) :: name
    if (.not. condition) call polder_fail('wrong: '//name)
  end subroutine
end program
